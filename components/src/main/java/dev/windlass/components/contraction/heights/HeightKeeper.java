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
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The part of a pass that writes one forest's {@link Heights} and {@link Plantings}, and runs the {@link Flood}. In each superstep,
 * call {@link #receive} before any {@link Proof} runs, and {@link #send} after.
 *
 * <p>Its messages are always delivered within their pass. So the heights along one path are stored all together or not at all, even
 * if the search that found the path is suspended and then lost.
 */
public final class HeightKeeper {
    // The fields of an offer, which proposes a height to an account. Field 0 is that account's address.
    private static final int TREE = 1;
    private static final int LEVEL = 2;
    private static final int DOWN = 3;

    /** When the link of a flood's offer was first seen, so that the account's owner can check it against the caps. Or {@link #CHECKED}. */
    private static final int TIME = 4;

    private static final long CHECKED = -1;

    private static final int NEWS_WIDTH = HeightParts.UNSENT_NEWS.width();

    /**
     * The channels and the aggregate by which the partitions' keepers of one forest talk to each other.
     *
     * @param news messages to a ring's root: its address, a kind of {@link News}, and that kind's fields
     * @param state the flags below, such as {@link #IS_SENDING}, ORed over all partitions
     */
    private record Wires(Channel offers, Channel news, Aggregate state) {}

    private static final Map<Generation, Wires> WIRES = Generation.forEach(
            "heights",
            name -> new Wires(
                    Channel.byAddress(name + "/offers", TIME + 1).asTrailing(),
                    Channel.byAddress(name + "/news", NEWS_WIDTH).asTrailing(),
                    new Aggregate(name + "/state", 0, (left, right) -> left | right)));

    /** The two bits of {@link Flood#waiting}, which say that the queue of the small rings or that of the large rings has work. */
    private static final long IS_FLOODING = 3;

    private static final long IS_SENDING = 4;
    private static final long LACKS_MEMORY = 8;
    private static final long IS_WORKING_HARD = 16;
    private static final long IS_OUT_OF_ROOM = 32;

    /**
     * Adding this many empty rows of heights takes about the time of reading one entry of the link store, and the heap
     * of writing one height.
     */
    private static final int ROWS_PER_ENTRY = 8;

    /**
     * If the dense table of heights lacks at most this many rows for each entry that a flood reads in a superstep, rows
     * are simply added as heights are written, instead of ahead of time.
     */
    private static final int FREE_ROWS_PER_ENTRY = 4;

    /** Those rows must also fit into half of the spare heap and memory, since all partitions of a node add them in the same pass. */
    private static final int SHARE_OF_FREE_ROWS = 2;

    private static final int LEAST_FREE_ROWS = 4_096;

    /**
     * The flood does its full work in a superstep only if the pass has this many supersteps to spare, and otherwise proportionally
     * less. Flooding makes supersteps longer and so leaves fewer to spare, which slows the flood down when windows need the time.
     */
    private static final int SPARE_FOR_WHOLE_SLICE = 16;

    /** Replaces {@link #SPARE_FOR_WHOLE_SLICE} while a removal waits for the flood, so that the flood gets more time. */
    private static final int SPARE_FOR_WANTED_SLICE = 8;

    /**
     * The flood sorts its reads only if the partition has more than this many accounts for each entry that a superstep reads. With
     * fewer, the reads share blocks of the link store in any order.
     */
    private static final int UNSORTED_ACCOUNTS_PER_ENTRY = 8;

    /**
     * If a removal waits for the flood, a pass reads at least this many entries of the link store, however short of heap and disk it
     * is.
     */
    private static final int LEAST_ENTRIES = 256;

    /**
     * A flood that reads the links of this many accounts in one partition and superstep, or of all that it may, counts as working
     * hard: it is slow because the ring is large, and not because the ring is a long chain.
     */
    private static final int MANY_TURNS = 64;

    /**
     * The heap that writing one height takes: the row and its entry in the flood's queue, in the pass's changes and in
     * two copies for the journal.
     */
    private static final int HEAP_BYTES_PER_WRITE = 256;

    private static final int DISK_BYTES_PER_WRITE = 64;

    /** The bytes of memory for one account's row of heights. All accounts get such a row once a large ring has a tree. */
    public static final int MEMORY_PER_ACCOUNT = 8;

    /**
     * The bytes reckoned for a row of {@link HeightParts#SPARSE_ROWS}. That is twice its real size, so half the spare memory stays
     * free for the accounts that a repair has to move.
     */
    private static final int MEMORY_PER_SPARSE_ROW = 96;

    /**
     * This many rows of {@link HeightParts#SPARSE_ROWS} are allowed even without spare memory, since the memory budget
     * leaves more slack than they take.
     */
    private static final int FREE_SPARSE_ROWS = 512;

    /**
     * Once more than one account in this many has a row in the sparse table of heights, all accounts get a row in the
     * dense table, which is cheaper for each. That is done even if a removal has to wait for it.
     */
    private static final int ACCOUNTS_PER_SPARSE_ROW = 12;

    /**
     * What the flood may do in one superstep.
     *
     * @param mayFlood false while a {@link Proof} needs the heights to stay as they are, or if there is no time
     * @param isWanted whether a proof is waiting for heights
     * @param joinedBefore all stored links from before this time are in the forest, so only those may be followed
     * @param keptBytes the spare memory to leave for other work, as long as sparse rows of heights are enough
     */
    public record Allowance(boolean mayFlood, boolean isWanted, long joinedBefore, long keptBytes) {
        public static final Allowance NONE = new Allowance(false, false, 0, 0);
    }

    private enum Count {
        /** How many heights this pass has written. */
        WRITES,
        LACKED_ROOM,
        /** How many rows the dense table of heights may get in this pass without a plan, as heights are written. */
        FREE_ROWS
    }

    private enum News {
        /**
         * Asks the root for a new tree. Fields: the tree that the sender believes is current, the new anchor, and the tree that the
         * anchor is in now.
         */
        PLANT,
        /** Tells the root that a stronger tree has taken over some accounts of its tree. Fields: the root's tree, and the stronger one. */
        OVERRUN,
        /**
         * Tells the root how many more accounts of its tree have lost a link. Fields: the tree, and that number. A tree
         * with too many such losses is replaced.
         */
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

    // Buffers that are filled during a superstep, and emptied by send() at its end.
    private final Rows offers = new Rows(TIME + 1);
    private final Rows news = new Rows(NEWS_WIDTH);
    private final Rows lowered = new Rows(1);
    private final Set<Integer> changedRoots = new TreeSet<>();
    private final Set<List<Long>> overruns = new HashSet<>();
    private long plantedQueues;
    private OptionalLong onlyWanted = OptionalLong.empty();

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
        // In a pass's first superstep the other partitions have not reported yet, so assume that they have work.
        knowsOthers = step.number() > 0;
        stateOfAll = knowsOthers ? step.aggregated(wires.state) : IS_SENDING | IS_FLOODING;
        long fitting = Math.min(
                        step.headroom().heapBytes() / HEAP_BYTES_PER_WRITE * ROWS_PER_ENTRY,
                        step.headroom().unreservedBytes() / MEMORY_PER_ACCOUNT)
                / SHARE_OF_FREE_ROWS;
        counts.set(
                Count.FREE_ROWS,
                Math.min((long) FREE_ROWS_PER_ENTRY * sliceEntries, Math.max(LEAST_FREE_ROWS, fitting)));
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

    /** Advances the flood as far as allowed, and sends this superstep's messages. Returns whether this partition's flood has more to do. */
    public boolean send(ForestPhase step, Allowance allowance) {
        Heights heights = new Heights(step, context.partition());
        counts.add(Count.WRITES, lowered.size());
        int allowed = allowance.mayFlood ? entriesFor(step.headroom(), allowance.isWanted) : 0;
        long missingBytes = missingBytes(step, heights);
        boolean needsRows = missingBytes > 0
                && (hasManySparseRows(step, heights) || (allowance.isWanted && floodRoom(step, heights) == 0));
        // Giving every account a row in the dense table of heights takes long, so while a proof waits for the flood,
        // sparse rows are used as long as they are few.
        boolean wantsRows = needsRows || (missingBytes > 0 && !allowance.isWanted && hasLargeTree(step, heights));
        boolean grows = allowed > 0
                && wantsRows
                && missingBytes <= step.headroom().unreservedBytes()
                && (needsRows || missingBytes <= step.headroom().memoryBytes() - allowance.keptBytes);
        int entries = allowed;
        if (grows) {
            heights.growTo(Math.min(step.table(Forest.ACCOUNTS).size(), heights.size() + ROWS_PER_ENTRY * allowed));
            counts.add(Count.WRITES, allowed);
        } else if (missingBytes > 0) {
            // The dense table of heights is not growing now, so flood only as far as rows fit into the sparse table. If
            // the dense table should grow but cannot, flood only for a proof that is waiting.
            entries = wantsRows && !allowance.isWanted ? 0 : (int) Math.min(floodRoom(step, heights), allowed);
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
            turns = flood.advance(entries, allowance.joinedBefore, sorts, onlyWanted);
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
        onlyWanted = OptionalLong.empty();
        return floods && queues != 0;
    }

    public void finish(ForestPhase finish) {
        takeOffers(finish);
        finish.inbox(wires.news).forEach(batch -> news.addRange(batch, 0, batch.size()));
        if (!news.isEmpty()) {
            finish.archive(HeightParts.UNSENT_NEWS).append(news);
        }
    }

    /**
     * Tells whether this partition needs further passes, because its flood has queued work or it has messages to roots
     * that it has not sent yet.
     */
    public static boolean hasWork(LoopPhase phase) {
        return Flood.waiting(phase) != 0
                || phase.archive(HeightParts.UNSENT_NEWS).size() > 0;
    }

    /** Tells whether a proof is waiting for a flood that some partition cannot continue in this pass, for lack of heap or disk. */
    public boolean needsAnotherPass() {
        return (stateOfAll & IS_OUT_OF_ROOM) != 0;
    }

    /** Tells whether this pass was allowed to flood, but had no room to write a single height. */
    public boolean lackedRoom() {
        return counts.is(Count.LACKED_ROOM);
    }

    /** Returns the bytes of memory that this partition lacks to give every account a row of heights, or 0 while sparse rows still fit. */
    long lackingMemory(Superstep step) {
        Heights heights = new Heights(step, context.partition());
        return floodRoom(step, heights) > 0
                ? 0
                : Math.max(0, missingBytes(step, heights) - step.headroom().unreservedBytes());
    }

    /** Tells whether this pass has written many heights although no memory is spare. */
    boolean overdraws(Superstep step) {
        return step.headroom().unreservedBytes() == 0 && counts.get(Count.WRITES) > FREE_SPARSE_ROWS;
    }

    /** Returns how many more accounts of this partition can be given a height with the memory that there is. */
    long roomForHeights(Superstep step) {
        Heights heights = new Heights(step, context.partition());
        return missingBytes(step, heights) == 0 ? Integer.MAX_VALUE : sparseRoom(step, heights);
    }

    /** Tells whether the other partitions' flags have arrived, which is so from a pass's second superstep on. */
    boolean knowsOthers() {
        return knowsOthers;
    }

    /** Tells whether a flood stands still for lack of memory in any partition. */
    boolean lacksMemory() {
        return (stateOfAll & LACKS_MEMORY) != 0;
    }

    /** Offers an account a level, as one step of a path that a search has found. Its link to {@code down} is already known to bind. */
    void offer(long account, long tree, long level, long down) {
        offers.add(account, tree, level, down, CHECKED);
    }

    /**
     * Asks a ring's root to start a new tree at {@code anchor}. The root ignores this unless {@code known} is still its current
     * tree, so only the first of several requests has an effect.
     */
    void plant(long root, long known, long anchor, long treeOfAnchor) {
        news.add(root, News.PLANT.code(), known, anchor, treeOfAnchor);
    }

    /**
     * Declares that in this superstep, of all large trees, searches wait only for the first accounts of {@code tree},
     * so the flood can skip the others. It may be {@link Tree#NONE}.
     */
    void wantOnlyFirstTurns(long tree) {
        onlyWanted = OptionalLong.of(tree);
    }

    void wear(long tree, long ends) {
        news.add(Tree.root(tree), News.WEAR.code(), tree, ends);
    }

    /** Returns the slots of the accounts whose heights have changed in this superstep. */
    Rows lowered() {
        return lowered;
    }

    /** Tells whether any partition may have changed a height or a tree in this superstep. */
    boolean isMoving() {
        return (stateOfAll & IS_SENDING) != 0;
    }

    /** Returns the nodes of this partition's roots whose valid trees may have changed in this superstep. */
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

    /** Returns how many rows a pass may add to {@link HeightParts#SPARSE_ROWS} with the memory that is spare. */
    private static long sparseRoom(Superstep step, Heights heights) {
        return Math.max(
                FREE_SPARSE_ROWS - heights.sparseRows(), step.headroom().unreservedBytes() / MEMORY_PER_SPARSE_ROW);
    }

    /**
     * Like {@link #sparseRoom}, for the flood. The rows that there are count against it, or pass after pass would take half of what
     * is left, until nothing is.
     */
    private static long floodRoom(Superstep step, Heights heights) {
        long most = Math.max(FREE_SPARSE_ROWS, step.headroom().unreservedBytes() / MEMORY_PER_SPARSE_ROW);
        return Math.max(0, most - heights.sparseRows());
    }

    /**
     * Returns the memory needed to give every account a row in the dense table of heights, or 0 if so few rows are
     * missing that writes may add them as needed.
     */
    private long missingBytes(LoopPhase phase, Heights heights) {
        long missing = phase.table(Forest.ACCOUNTS).size() - (long) heights.size();
        return missing > counts.get(Count.FREE_ROWS) ? missing * MEMORY_PER_ACCOUNT : 0;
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
                // Tell the searches even if this is no news. A proof that was suspended has missed it, and still offers
                // that tree.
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
                if (batch.get(row, TIME) == CHECKED
                        || binding.admits(Keys.addressIndex(batch.get(row, 0)), batch.get(row, TIME))) {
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
        // Ignore a flood's offer unless it lowers the account. A search's path may change which neighbour the account
        // leads down to even at the same level.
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
            // This account is in a stronger tree and has refused the offer, but the previous account of the path now
            // leads down to it. So the offered tree is broken, and its root has to be told.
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
