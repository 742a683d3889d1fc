package dev.windlass.components.contraction.store;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.stages.ForwardingPhase;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Wraps a loop's phase so that its tables are those of one {@link Generation} of the forest, with the accounts as {@link Nodes}. It
 * also tells a {@link ForestWriter} in which {@link Era} it writes.
 */
public final class ForestPhase extends ForwardingPhase {
    /** The key of row 0 in the table of repaired roots. That row holds the numbers of hooks and of extra rows after the repair. */
    private static final long FIRST_HOOK = -1;

    /**
     * Marks a {@linkplain #memo memo}, a cached object, that does not depend on the forest, so that both forests share
     * it.
     */
    public interface OfBothForests {}

    private final LoopPhase stored;
    private final Generation generation;
    private final Era era;
    private final NodeTable nodes;

    private ForestPhase(LoopPhase stored, Generation generation, Era era) {
        super(stored);
        this.stored = stored;
        this.generation = generation;
        this.era = era;
        nodes = new NodeTable(stored, generation, era.moment());
    }

    /** Returns the live forest, for a window's own links. */
    public static ForestPhase live(LoopPhase phase, long window) {
        return new ForestPhase(phase, liveIn(phase), new Era(window, 0));
    }

    /** Returns the live forest, for a repair that runs before a window's own links. */
    public static ForestPhase repairing(LoopPhase phase, long window) {
        return repairing(phase, window, 1);
    }

    /** Returns the live forest for one round of a repair that joins its links in several rounds, which count from 1. */
    public static ForestPhase repairing(LoopPhase phase, long window, int round) {
        return new ForestPhase(phase, liveIn(phase), new Era(window, round));
    }

    /** Returns the forest that is being built. */
    public static ForestPhase building(LoopPhase phase) {
        return new ForestPhase(phase, liveIn(phase).other(), new Era(0, (int) Register.BUILD_ROUND.get(phase) + 1));
    }

    /** Wraps a loop so that each of its calls sees the forest that {@code forest} selects. */
    public static Loop in(Function<LoopPhase, ForestPhase> forest, Loop loop) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                loop.entry(forest.apply(step));
            }

            @Override
            public void step(Superstep step) {
                loop.step(forest.apply(step));
            }

            @Override
            public void finish(Finish finish) {
                loop.finish(forest.apply(finish));
            }
        };
    }

    /** Returns the table of accounts of a phase, which must be a {@link ForestPhase}. */
    public static NodeTable nodes(LoopPhase phase) {
        return (NodeTable) phase.table(Forest.ACCOUNTS);
    }

    /** Empties this forest's archives, and frees its extra nodes. The caller still has to reset each row of its tables. */
    public void beginToClear() {
        Generation.ARCHIVES.forEach(spec -> archive(spec).clear());
        Stream.of(generation.extra, generation.listed, generation.gone).forEach(register -> register.set(this, 0));
        LabelUses.clear(this);
        Register.SHRINKS.add(this, 1);
    }

    /** Ends a round of joining links anew. The links that follow then treat the forest as if an earlier window had left it so. */
    public void endEra() {
        if (isBuilding()) {
            Register.BUILD_ROUND.add(this, 1);
            return;
        }
        showRepaired(IntStream.range(0, listingsInWindow()));
    }

    /** Returns how many entries this window has added to the {@link SizeIndex}. */
    public int listingsInWindow() {
        return archive(SizeIndex.ENTRIES).size()
                - archiveBefore(SizeIndex.ENTRIES).size();
    }

    /**
     * Records some roots as a repair has left them, so that {@link #tableBefore} shows them to the window's own links.
     * {@code listings} selects the roots by the numbers of their {@link SizeIndex} entries within this window.
     */
    public void showRepaired(IntStream listings) {
        Table repaired = repairedRoots();
        repaired.setPair(repaired.insert(FIRST_HOOK), 1, Joins.next(this), nodes.extraRows());
        ArchiveView entries = archive(SizeIndex.ENTRIES);
        int first = archiveBefore(SizeIndex.ENTRIES).size();
        listings.map(listing -> SizeIndex.rootOf(entries, first + listing))
                .forEach(root -> repaired.setPair(
                        repaired.insert(root),
                        Forest.VALUE,
                        nodes.get(root, Forest.VALUE),
                        nodes.get(root, Forest.STATE)));
    }

    @Override
    public Table table(TableSpec spec) {
        return spec.equals(Forest.ACCOUNTS) ? nodes : stored.table(generation.own(spec));
    }

    @Override
    public Archive archive(ArchiveSpec spec) {
        return stored.archive(generation.own(spec));
    }

    /** Returns a table as it was before this window. For the accounts, it shows the roots as this window's repair has left them. */
    @Override
    public TableView tableBefore(TableSpec spec) {
        if (!spec.equals(Forest.ACCOUNTS)) {
            return stored.tableBefore(generation.own(spec));
        }
        TableView repaired = repairedRoots();
        if (repaired.size() == 0) {
            return new Nodes(stored::tableBefore, generation);
        }
        return new Nodes(stored::tableBefore, generation) {
            @Override
            public long get(int node, int field) {
                int row = field == 0 ? KeyedRows.ABSENT : repaired.find(node);
                return row == KeyedRows.ABSENT ? super.get(node, field) : repaired.get(row, field);
            }

            @Override
            public int extraRows() {
                return (int) repaired.get(0, 2);
            }
        };
    }

    @Override
    public ArchiveView archiveBefore(ArchiveSpec spec) {
        return stored.archiveBefore(generation.own(spec));
    }

    @Override
    public Table windowTable(String name, int width) {
        return stored.windowTable(era.isAnew() ? name + "-anew" : name, width);
    }

    /**
     * Returns a memo. Each forest has its own memos, which are dropped when a root has shrunk. Only those marked
     * {@link OfBothForests} are shared and kept.
     */
    @Override
    public <T> T memo(Class<T> type, Supplier<T> create) {
        if (OfBothForests.class.isAssignableFrom(type)) {
            return stored.memo(type, create);
        }
        Memos memos = stored.memo(Memos.class, Memos::new);
        if (memos.shrinks != Register.SHRINKS.get(this)) {
            memos.shrinks = Register.SHRINKS.get(this);
            memos.kept.clear();
        }
        return type.cast(memos.kept.computeIfAbsent(Map.entry(generation, type), _ -> create.get()));
    }

    public Generation generation() {
        return generation;
    }

    Era era() {
        return era;
    }

    /**
     * Returns the first row of the {@link Joins} whose hook may still be replaced by an earlier link of this
     * {@link Era}.
     */
    int firstOpenHook(int firstOfWindow) {
        if (era.isAnew()) {
            return Integer.MAX_VALUE;
        }
        TableView repaired = repairedRoots();
        return repaired.size() == 0 ? firstOfWindow : (int) repaired.get(0, 1);
    }

    /** Returns the slot from which roots are not in the {@link SizeIndex} yet, because a rebuild has still to count them. */
    int firstUncountedSlot() {
        return isBuilding() ? (int) Register.BUILD_CURSOR.get(this) : Nodes.FIRST_EXTRA;
    }

    /** Returns the first extra node that is not in the {@link SizeIndex} yet. */
    int firstNewNode() {
        return Nodes.FIRST_EXTRA + (int) generation.listed.get(this);
    }

    /** Notes that all extra nodes are now in the {@link SizeIndex}, and returns the node after the last. */
    int noteListed() {
        generation.listed.set(this, nodes.extraRows());
        return firstNewNode();
    }

    public boolean isBuilding() {
        return era.number() == Era.REBUILT;
    }

    private Table repairedRoots() {
        return stored.windowTable("repaired-roots", 3);
    }

    private static Generation liveIn(LoopPhase phase) {
        return Generation.live(phase.table(Register.TABLE));
    }

    private static final class Memos {
        final Map<Map.Entry<Generation, Class<?>>, Object> kept = new HashMap<>();
        long shrinks;
    }
}
