package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SizeIndex;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds which rings a rebuild splits, by comparing the second forest's rings with the live ones, a slice at a time.
 * Each new ring lies within one live ring, so it is a {@linkplain Pieces piece} of a split if it is smaller. Rings that
 * were smaller when last compared are stored as <em>suspects</em>, so that the switch need not compare all rings.
 */
final class Suspects {
    /**
     * The rings that may be pieces of a split ring, and the accounts that are gone. Each row has a {@link Pieces#key}.
     */
    static final ArchiveSpec ARCHIVE = new ArchiveSpec("suspects", 1);

    /** Asks for the address of an account, given its id. A row has the id, and the address to answer to. */
    static final Channel QUESTIONS = Channel.byKey("label-questions", 2);

    static final Channel ANSWERS = Channel.byAddress("label-answers", 2);

    private static final int KEY = RootSearch.WIDTH;
    private static final int OWN_SIZE = KEY + 1;

    /**
     * Added to a node of the live forest, this makes a key that stands for no piece, and only asks for that node's
     * root.
     */
    private static final long LIVE_NODES = Long.MIN_VALUE;

    private final int partition;

    /**
     * The rings that are being compared. A row has the fields of a {@link RootSearch} for one member in the live
     * forest, and then the ring's key and its size in the second forest.
     */
    private final Rows rings;

    /** The {@linkplain Pieces#key keys} of the rings that are still to be compared, largest first. */
    private final Rows keys;

    Suspects(LoopContext context) {
        partition = context.partition();
        rings = context.rows("compared-rings", OWN_SIZE + 1);
        keys = context.rows("suspects", 1);
    }

    /** Stores as suspects those of the given slots whose accounts are gone in the second forest. */
    static void addGone(LoopPhase building, RowView slots) {
        Rows gone = new Rows(1);
        for (int row = 0; row < slots.size(); row++) {
            int slot = (int) slots.get(row, 0);
            if (Nodes.of(building.table(Forest.ACCOUNTS), slot) == KeyedRows.ABSENT) {
                gone.add(Pieces.key(slot, /* gone= */ true));
            }
        }
        building.archive(ARCHIVE).append(gone);
    }

    /**
     * Stores the rings of some roots as suspects. They may have been compared when the live forest had already split
     * them, and so have seemed whole.
     */
    static void addRoots(LoopPhase building, int[] roots) {
        Rows keys = new Rows(1);
        Arrays.stream(roots).forEach(root -> keys.add(Pieces.key(root, /* gone= */ false)));
        building.archive(ARCHIVE).append(keys);
    }

    /**
     * Queues up to {@code limit} rings that have changed since they were last compared. Returns what
     * {@link Register#COMPARED} will be once those are done.
     */
    int takeChanged(LoopPhase building, int limit) {
        ArchiveView entries = building.archive(SizeIndex.ENTRIES);
        int from = (int) Register.COMPARED.get(building);
        int to = (int) Math.min(entries.size(), (long) from + limit);

        take(IntStream.range(from, to)
                .mapToLong(entry -> Pieces.key(SizeIndex.rootOf(entries, entry), /* gone= */ false)));
        return to;
    }

    void takeAll(LoopPhase building) {
        takeChanged(building, Integer.MAX_VALUE);
        ArchiveView suspects = building.archive(ARCHIVE);
        take(IntStream.range(0, suspects.size()).mapToLong(row -> suspects.get(row, 0)));
    }

    boolean hasKeys() {
        return !keys.isEmpty();
    }

    /**
     * Returns the stage that takes the next queued rings of the second forest, and names one member of each. That is
     * the root's account, or the ring's label if the root's account has left.
     */
    Loop listing(ToIntFunction<Superstep> limit) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                rings.truncate(0);
                int left = Math.max(0, keys.size() - limit.applyAsInt(step));
                for (int row = keys.size() - 1; row >= left; row--) {
                    list(step, keys.get(row, 0));
                }
                keys.truncate(left);
            }

            @Override
            public void step(Superstep step) {
                findLabels(step);
            }
        };
    }

    /**
     * Returns the stage that follows {@link #listing}, and finds each named member's ring in the live forest. If that
     * ring's size is not known, the new ring counts as a suspect too.
     */
    Loop searching(LoopContext own) {
        return new RootSearch(own, rings);
    }

    /** Stores the rings just compared as suspects, if their sizes differ from those of their live rings. */
    void keep(LoopPhase phase) {
        Rows suspects = new Rows(1);
        pieces(/* all= */ false).forEach(row -> suspects.add(rings.get(row, KEY)));
        phase.archive(ARCHIVE).append(suspects);
    }

    void end(LoopPhase phase) {
        rings.clear();
        phase.archive(ARCHIVE).clear();
    }

    /**
     * Reports each piece among the rings just compared to {@link Inheritance}. With {@code all}, a ring that has not
     * split is reported as its own only piece. That replaces what {@link Filing} stored for it before new links joined
     * it again.
     */
    void announce(Superstep step, boolean all) {
        audit(step);
        pieces(all).forEach(row -> {
            long key = rings.get(row, KEY);
            Inheritance.announce(
                    step,
                    Keys.address(partition, Pieces.indexIn(key)),
                    Pieces.isGone(key),
                    rings.get(row, RootSearch.ROOT));
        });
    }

    /**
     * Passes each node from {@link #takeLiveNodes} to {@code action}, with the root that was found for it in the live
     * forest.
     */
    void forEachLiveNode(BiConsumer<Integer, Long> action) {
        for (int row = 0; row < rings.size() && rings.get(row, KEY) < 0; row++) {
            action.accept((int) (rings.get(row, KEY) - LIVE_NODES), rings.get(row, RootSearch.ROOT));
        }
    }

    void takeLiveNodes(IntStream nodes) {
        take(nodes.mapToLong(node -> LIVE_NODES + node));
    }

    /**
     * Logs an error if a rebuild finds that the live forest was wrong: a ring is larger than it was, or has split although the rebuild
     * applies no further retraction. The rebuild goes on, since it mends that.
     */
    private void audit(Superstep step) {
        boolean maySplit = !Rebuild.cut(step).equals(Retractions.applied(step));
        boolean hasAllLinks = Rebuild.phase(step) == Rebuild.Phase.READY;
        long wrong = pieces(/* all= */ false)
                .filter(row -> rings.get(row, RootSearch.SIZE) != Long.MAX_VALUE)
                .filter(row -> rings.get(row, OWN_SIZE) > rings.get(row, RootSearch.SIZE) || (hasAllLinks && !maySplit))
                .count();
        if (wrong > 0 && !Mending.isPending(step)) {
            step.log("A check has failed: a rebuild has found " + wrong + " wrong rings in partition " + partition
                    + ". Earlier windows may have them too.");
        }
    }

    private IntStream pieces(boolean all) {
        return IntStream.range(0, rings.size())
                .filter(row -> rings.get(row, KEY) >= 0)
                .filter(row -> all || rings.get(row, RootSearch.SIZE) != rings.get(row, OWN_SIZE));
    }

    void take(LongStream more) {
        long[] all = LongStream.concat(IntStream.range(0, keys.size()).mapToLong(row -> keys.get(row, 0)), more)
                .sorted()
                .toArray();
        keys.truncate(0);
        for (int index = all.length - 1; index >= 0; index--) {
            if (index == 0 || all[index - 1] != all[index]) {
                keys.add(all[index]);
            }
        }
    }

    private void list(Superstep step, long key) {
        if (key < 0) {
            rings.add(~Keys.address(partition, (int) (key - LIVE_NODES)), 0, 0, key);
            return;
        }
        TableView accounts = step.table(Forest.ACCOUNTS);
        int index = Pieces.indexIn(key);
        if (Pieces.isGone(key) ? Nodes.of(accounts, index) != KeyedRows.ABSENT : !Forest.isRoot(accounts, index)) {
            return;
        }
        int row = rings.add(Keys.address(partition, Nodes.slotOf(accounts, index)), 0, 0, key);
        rings.set(row, OWN_SIZE, Pieces.isGone(key) ? 0 : Forest.size(accounts, index));
        if (!Pieces.isGone(key) && Nodes.isEmpty(accounts, index)) {
            Rows label = Repair.labelOf(step, index);
            Outbox owner = step.outbox(QUESTIONS);
            owner.send(label.get(0, 0), Keys.address(partition, row));
            owner.appendBytes(label.bytes(), 0, label.bytesLength(0));
        }
    }

    private void findLabels(Superstep step) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        for (Rows ids : step.inbox(QUESTIONS)) {
            for (int row = 0; row < ids.size(); row++) {
                int slot = accounts.find(ids.get(row, 0), ids.bytes(), ids.bytesOffset(row), ids.bytesLength(row));
                step.outbox(ANSWERS).send(ids.get(row, 1), Keys.address(partition, slot));
            }
        }
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                rings.set(Keys.addressIndex(answers.get(row, 0)), RootSearch.ACCOUNT, answers.get(row, 1));
            }
        }
    }
}
