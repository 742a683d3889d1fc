package dev.windlass.components.contraction.heights;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Headroom;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Generation;
import dev.windlass.components.contraction.store.HeightParts;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The part of a pass that writes one forest's {@link Heights} and {@link Plantings}, and runs the {@link Flood}. In each superstep it {@linkplain #receive
 * receives} before any {@link Proof} runs, and {@linkplain #send sends} after.
 *
 * <p>Its messages never outlive their pass. So all offers of one path are stored together or not at all, even if the search that
 * found them is suspended and lost.
 */
public final class HeightKeeper {
    // The fields of an offer, after the account.
    private static final int TREE = 1;
    private static final int LEVEL = 2;
    private static final int DOWN = 3;

    /** The first sighting of a flood's link, which the owner has to admit, or {@link #CHECKED}. */
    private static final int TIME = 4;

    private static final long CHECKED = -1;

    private static final int NEWS_WIDTH = HeightParts.UNSENT_NEWS.width();

    /**
     * What the keepers of one forest tell each other.
     *
     * @param news has a root, a kind of {@link News}, and that kind's fields
     * @param state has the bits below from any partition
     */
    private record Wires(Channel offers, Channel news, Aggregate state) {}

    private static final Map<Generation, Wires> WIRES = Generation.forEach(
            "heights",
            name -> new Wires(
                    Channel.byAddress(name + "/offers", TIME + 1).asTrailing(),
                    Channel.byAddress(name + "/news", NEWS_WIDTH).asTrailing(),
                    new Aggregate(name + "/state", 0, (left, right) -> left | right)));

    /** One for each queue of the flood. */
    private static final long IS_FLOODING = 3;

    private static final long IS_SENDING = 4;
    private static final long LACKS_MEMORY = 8;
    private static final long IS_WORKING_HARD = 16;
    private static final long IS_OUT_OF_ROOM = 32;

    /** Adding an empty row takes such a fraction of the time of reading an entry, and of a write's heap. */
    private static final int ROWS_PER_ENTRY = 8;

    /** So many missing rows for each entry of a slice are added by the first write beyond them. */
    private static final int FREE_ROWS_PER_ENTRY = 4;

    /**
     * A superstep gets a whole slice only with so many to spare, and otherwise its share. Slices make supersteps longer, and so leave fewer to
     * spare. That keeps them as small as the windows need.
     */
    private static final int SPARE_FOR_WHOLE_SLICE = 16;

    /** The same while a proof waits for the flood. */
    private static final int SPARE_FOR_WANTED_SLICE = 8;

    /** With up to so many accounts for each entry of a whole slice, its turns share blocks of the link store in any order. */
    private static final int UNSORTED_ACCOUNTS_PER_ENTRY = 8;

    /** A flood that a proof waits for reads so many entries in a pass, however little room there is. */
    private static final int LEAST_ENTRIES = 256;

    /** A flood that takes so many turns in one partition and superstep, or its whole slice, is held up by its size, and not by a long thin ring. */
    private static final int MANY_TURNS = 64;

    /** A changed row and its turn, in the pass's changes and in their two copies on the way to the journal. */
    private static final int HEAP_BYTES_PER_WRITE = 256;

    private static final int DISK_BYTES_PER_WRITE = 64;

    /** What the heights of one forest take for each account, once a large ring has a tree. */
    public static final int MEMORY_PER_ACCOUNT = 8;

    /** Twice what a sparse row takes with its index, so that a pass leaves half of the spare memory to others. */
    private static final int MEMORY_PER_SPARSE_ROW = 96;

    /** So many need no spare memory, since a budget leaves more slack than that. */
    private static final int FREE_SPARSE_ROWS = 512;

    /** With more sparse rows than that, all accounts get a row, though a proof has to wait for it. */
    private static final int ACCOUNTS_PER_SPARSE_ROW = 12;

    /**
     * What a superstep allows a flood.
     *
     * @param mayFlood false while a {@link Proof} needs the heights to stand still, or there is no time
     * @param isWanted whether a proof waits for heights
     * @param joinedBefore the time before which the forest has all stored links
     * @param keptBytes the spare memory that it leaves to other work, for as long as removals do well enough without a row for every account
     */
    public record Allowance(boolean mayFlood, boolean isWanted, long joinedBefore, long keptBytes) {
        public static final Allowance NONE = new Allowance(false, false, 0, 0);
    }

    private enum Count {
        /** In this pass. */
        WRITES,
        LACKED_ROOM
    }

    private enum News {
        /** The tree that the sender knew as the current one, the new anchor, and that one's present tree. */
        PLANT,
        /** A tree, and a stronger one that some of its accounts lead down into. */
        OVERRUN,
        /** A tree, and how many ends of removed links it has had. */
        WEAR;

        static final List<News> ALL = List.of(values());

        long code() {
            return ALL.indexOf(this);
        }
    }

    private final LoopContext context;
    private final Wires wires;
    private final int sliceEntries;
    private final Variables<Count> counts;

    // These are empty between two supersteps.
    private final Rows offers = new Rows(TIME + 1);
    private final Rows news = new Rows(NEWS_WIDTH);
    private final Rows lowered = new Rows(1);
    private final Set<Integer> changedRoots = new TreeSet<>();
    private final Set<List<Long>> overruns = new HashSet<>();
    private long plantedQueues;

    private long stateOfAll;
    private boolean knowsOthers;

    /** A flood reads up to about {@code sliceEntries} entries of the link store in each partition and superstep. */
    public HeightKeeper(LoopContext context, Generation forest, int sliceEntries) {
        this.context = context;
        wires = Objects.requireNonNull(WIRES.get(forest));
        this.sliceEntries = sliceEntries;
        counts = new Variables<>(context, "height-counts " + forest);
    }

    public static void declareIn(Dataflow flow) {
        WIRES.values().forEach(wires -> flow.declare(wires.offers, wires.news, wires.state));
        Flood.declareIn(flow);
    }

    static void dropUnsent(LoopPhase phase) {
        if (phase.archive(HeightParts.UNSENT_NEWS).size() > 0) {
            phase.archive(HeightParts.UNSENT_NEWS).clear();
        }
    }

    public void receive(ForestPhase step) {
        // Nothing is known at the entry, so it assumes that there is work.
        knowsOthers = step.number() > 0;
        stateOfAll = knowsOthers ? step.aggregated(wires.state) : IS_SENDING | IS_FLOODING;
        if (step.number() == 0 && step.archive(HeightParts.UNSENT_NEWS).size() > 0) {
            Rows unsent = step.archive(HeightParts.UNSENT_NEWS)
                    .read(0, step.archive(HeightParts.UNSENT_NEWS).size());
            news.addRange(unsent, 0, unsent.size());
            dropUnsent(step);
        }
        for (Rows batch : step.inbox(wires.news)) {
            for (int row = 0; row < batch.size(); row++) {
                actOn(step, batch, row);
            }
        }
        takeOffers(step);
    }

    /** Returns whether this partition has a flood to go on with. */
    public boolean send(ForestPhase step, Allowance allowance) {
        Heights heights = new Heights(step, context.partition());
        counts.add(Count.WRITES, lowered.size());
        int allowed = allowance.mayFlood ? entriesFor(step.headroom(), allowance.isWanted) : 0;
        long missingBytes = missingBytes(step, heights);
        boolean needsRows = missingBytes > 0 && hasManySparseRows(step, heights);
        // Adding rows takes as long as there are accounts, so a flood that a proof waits for makes do with sparse ones
        // at first.
        boolean wantsRows = needsRows || (missingBytes > 0 && !allowance.isWanted && hasLargeTree(step, heights));
        boolean grows = allowed > 0
                && wantsRows
                && missingBytes <= step.headroom().memoryBytes() - (needsRows ? 0 : allowance.keptBytes);
        int entries = allowed;
        if (grows) {
            heights.growTo(heights.size() + ROWS_PER_ENTRY * allowed);
            counts.add(Count.WRITES, allowed);
        } else if (missingBytes > 0) {
            // Where those do not fit, a tree grows only until the searches meet it.
            entries = wantsRows && !allowance.isWanted
                    ? 0
                    : Math.clamp(sparseRoom(step, heights) - counts.get(Count.WRITES), 0, allowed);
        }
        if (allowance.mayFlood && entries == 0 && !counts.is(Count.WRITES)) {
            counts.set(Count.LACKED_ROOM, true);
        }
        boolean floods = entries > 0;
        int turns = 0;
        long queues = Flood.waiting(step) | (grows ? IS_FLOODING : 0);
        if (floods && !grows && Flood.waiting(step) != 0) {
            Flood flood = new Flood(step, context, heights, offers::add);
            boolean sorts = step.table(Forest.ACCOUNTS).size() > (long) UNSORTED_ACCOUNTS_PER_ENTRY * sliceEntries;
            turns = flood.advance(entries, allowance.joinedBefore, sorts);
            flood.store();
        }
        boolean lacksMemory = queues != 0 && lackingMemory(step) > 0;
        boolean isSending = turns > 0 || !offers.isEmpty() || !news.isEmpty();
        step.contribute(
                wires.state,
                (isSending ? IS_SENDING : 0)
                        | queues
                        | plantedQueues
                        | (queues != 0 && allowance.isWanted && !floods && !lacksMemory ? IS_OUT_OF_ROOM : 0)
                        | (lacksMemory ? LACKS_MEMORY : 0)
                        | (grows
                                        || turns >= Math.clamp(entries / Flood.FIRST_LIMIT, 1, MANY_TURNS)
                                        || (queues != 0 && !floods)
                                ? IS_WORKING_HARD
                                : 0));
        flush(offers, step.outbox(wires.offers));
        flush(news, step.outbox(wires.news));
        lowered.clear();
        overruns.clear();
        changedRoots.clear();
        plantedQueues = 0;
        return floods && queues != 0;
    }

    public void finish(ForestPhase finish) {
        takeOffers(finish);
        finish.inbox(wires.news).forEach(batch -> news.addRange(batch, 0, batch.size()));
        if (!news.isEmpty()) {
            finish.archive(HeightParts.UNSENT_NEWS).append(news);
        }
    }

    /** Tells whether this partition wants further passes for a flood. */
    public static boolean hasWork(LoopPhase phase) {
        return Flood.waiting(phase) != 0
                || phase.archive(HeightParts.UNSENT_NEWS).size() > 0;
    }

    /** Tells whether a proof waits for a flood that has used up this pass's room in some partition. */
    public boolean needsAnotherPass() {
        return (stateOfAll & IS_OUT_OF_ROOM) != 0;
    }

    /** Tells whether this pass has had no room for any of the flood. */
    public boolean lackedRoom() {
        return counts.is(Count.LACKED_ROOM);
    }

    /** Returns the bytes that this partition lacks for its rows, if it has none for sparse ones either. */
    long lackingMemory(Superstep step) {
        Heights heights = new Heights(step, context.partition());
        return sparseRoom(step, heights) > 0
                ? 0
                : Math.max(0, missingBytes(step, heights) - step.headroom().memoryBytes());
    }

    /** Returns how many further accounts of this partition have the memory for a height. */
    long roomForHeights(Superstep step) {
        Heights heights = new Heights(step, context.partition());
        return missingBytes(step, heights) == 0 ? Integer.MAX_VALUE : sparseRoom(step, heights);
    }

    /** Tells whether it has heard from the other partitions in this pass. */
    boolean knowsOthers() {
        return knowsOthers;
    }

    /** Tells whether a flood stands still for lack of memory in any partition. */
    boolean lacksMemory() {
        return (stateOfAll & LACKS_MEMORY) != 0;
    }

    /** Offers one step of a path, whose link is known to bind. */
    void offer(long account, long tree, long level, long down) {
        offers.add(account, tree, level, down, CHECKED);
    }

    /** Asks a root for a new tree. That is ignored unless {@code known} is still the current one, so one of several requests counts. */
    void plant(long root, long known, long anchor, long treeOfAnchor) {
        news.add(root, News.PLANT.code(), known, anchor, treeOfAnchor);
    }

    void wear(long tree, long ends) {
        news.add(Tree.root(tree), News.WEAR.code(), tree, ends);
    }

    /** Returns the slots whose rows have changed in this superstep. */
    Rows lowered() {
        return lowered;
    }

    /** Tells whether any partition may have changed a height or a tree in this superstep. */
    boolean isMoving() {
        return (stateOfAll & IS_SENDING) != 0;
    }

    /** Returns the nodes of the own roots whose trees have changed in this superstep. */
    Set<Integer> changedRoots() {
        return changedRoots;
    }

    boolean isFlooding() {
        return (stateOfAll & IS_FLOODING) != 0;
    }

    /** Tells whether a tree may still be growing. */
    boolean isFlooding(long tree) {
        return (stateOfAll & Flood.bitOf(tree)) != 0;
    }

    boolean isWorkingHard() {
        return (stateOfAll & IS_WORKING_HARD) != 0;
    }

    private boolean hasLargeTree(LoopPhase phase, Heights heights) {
        return heights.size() > 0
                || (knowsOthers && Flood.hasLargeRings(stateOfAll))
                || Flood.hasLargeRings(Flood.waiting(phase));
    }

    private static boolean hasManySparseRows(LoopPhase phase, Heights heights) {
        return heights.sparseRows()
                > Math.max(FREE_SPARSE_ROWS, phase.table(Forest.ACCOUNTS).size() / ACCOUNTS_PER_SPARSE_ROW);
    }

    /** Returns how many sparse rows a pass may add. */
    private static long sparseRoom(Superstep step, Heights heights) {
        return Math.max(FREE_SPARSE_ROWS - heights.sparseRows(), step.headroom().memoryBytes() / MEMORY_PER_SPARSE_ROW);
    }

    /** Returns what the rows of all further accounts would take, or 0 if they are so few that a write may simply add those up to its own. */
    private long missingBytes(LoopPhase phase, Heights heights) {
        long missing = phase.table(Forest.ACCOUNTS).size() - (long) heights.size();
        return missing > (long) FREE_ROWS_PER_ENTRY * sliceEntries ? missing * MEMORY_PER_ACCOUNT : 0;
    }

    private int entriesFor(Headroom room, boolean isWanted) {
        long writes = Math.min(room.heapBytes() / HEAP_BYTES_PER_WRITE, room.diskBytes() / DISK_BYTES_PER_WRITE);
        int whole = isWanted ? SPARE_FOR_WANTED_SLICE : SPARE_FOR_WHOLE_SLICE;
        int spare = room.isClosed() && !isWanted ? 0 : room.spareSupersteps();
        long byTime = Math.ceilDiv((long) sliceEntries * Math.clamp(spare, 1, whole), whole);
        return Math.clamp(Math.max(writes, isWanted ? LEAST_ENTRIES : 0) - counts.get(Count.WRITES), 0, (int) byTime);
    }

    private void actOn(Superstep step, Rows batch, int row) {
        Plantings plantings = new Plantings(step);
        long tree = batch.get(row, 2);
        switch (News.ALL.get((int) batch.get(row, 1))) {
            case PLANT -> {
                TableView nodes = ForestPhase.nodes(step);
                int root = Keys.addressIndex(batch.get(row, 0));
                long anchor = batch.get(row, 3);
                if (Forest.isRoot(nodes, root) && plantings.treesOf(root).current() == tree) {
                    long planted =
                            plantings.plant(batch.get(row, 0), Forest.size(nodes, root), anchor, batch.get(row, 4));
                    offer(anchor, planted, 0, anchor);
                    plantedQueues |= Flood.bitOf(planted);
                    changedRoots.add(root);
                }
            }
            case OVERRUN -> {
                if (plantings.noteOverrun(tree, batch.get(row, 3))) {
                    changedRoots.add(Keys.addressIndex(batch.get(row, 0)));
                }
            }
            case WEAR -> plantings.addWear(tree, batch.get(row, 3));
        }
    }

    private void takeOffers(ForestPhase phase) {
        Heights heights = new Heights(phase, context.partition());
        Binding binding = Binding.of(phase);
        Rows local = new Rows(TIME + 1);
        Flood flood = new Flood(phase, context, heights, local::add);
        flood.receive();
        boolean addsRows = missingBytes(phase, heights) == 0;
        Consumer<Rows> take = batch -> {
            for (int row = 0; row < batch.size(); row++) {
                heights.growTo(addsRows ? Keys.addressIndex(batch.get(row, 0)) + 1 : 0);
                if (binding.admits(Keys.addressIndex(batch.get(row, 0)), batch.get(row, TIME))) {
                    takeOffer(heights, flood, batch, row);
                }
            }
        };
        take.accept(local);
        phase.inbox(wires.offers).forEach(take);
        flood.store();
    }

    private void takeOffer(Heights heights, Flood flood, Rows batch, int row) {
        int slot = Keys.addressIndex(batch.get(row, 0));
        long tree = batch.get(row, TREE);
        long before = heights.treeOf(slot);
        boolean isOfPath = batch.get(row, TIME) == CHECKED;
        // A path may give an account another down on the same level, but a flood has no reason to.
        if (!isOfPath && before == tree && heights.levelOf(slot) <= batch.get(row, LEVEL)) {
            return;
        }
        if (heights.lower(slot, tree, batch.get(row, LEVEL), batch.get(row, DOWN))) {
            lowered.add(slot);
            if (before != tree) {
                flood.enqueue(batch.get(row, 0), tree);
                noteOverrun(before, tree);
            }
        } else if (isOfPath && before != tree) {
            // The path's account before this one has just been pointed here.
            noteOverrun(tree, before);
        }
    }

    private void noteOverrun(long tree, long stronger) {
        if (tree != Tree.NONE && overruns.add(List.of(tree, stronger))) {
            news.add(Tree.root(tree), News.OVERRUN.code(), tree, stronger);
        }
    }

    private static void flush(Rows messages, Outbox outbox) {
        for (int row = 0; row < messages.size(); row++) {
            outbox.sendCopy(messages, row);
        }
        messages.clear();
    }
}
