package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Keys;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.Arrays;
import java.util.List;

/**
 * The way that a pass takes, and how many {@link LaterWindow later windows} share it. Both follow from aggregates, so all partitions agree.
 *
 * <pre>
 * in superstep   if there are                      the way is
 * 1              very few links                    WHOLE
 *                far more than a solver takes      HOOKING, without later windows
 *                any other number                  UNDECIDED, while {@link Climbs} weed out the links that join nothing
 * 3 and later    few enough edges for the solver   WHOLE
 *                too many, and later windows       UNDECIDED, with fewer of those
 *                too many, and none                HOOKING, unless a count after the weeding may do
 * </pre>
 *
 * <p>Only a whole pass can be shared. So the bounds are higher for closed windows where barriers are slow, and in a backlog mostly the solver's heap sets them.
 */
final class Course {
    enum Way {
        UNDECIDED,
        /** All edges go to one partition, the solver, which joins them alone: a {@link WholePass}. */
        WHOLE,
        /** All partitions {@linkplain Joining join} the edges together, in rounds. */
        HOOKING
    }

    /** How many rows of input all partitions together have read of the later windows that may share this pass. */
    static final Aggregate LATER_ROWS = Aggregate.sum("later-rows");
    /** The most later windows that any partition has read. */
    static final Aggregate MOST_READ = Aggregate.max("most-windows-read");
    /** How many edges fit into the solver's heap. */
    static final Aggregate SOLVER_ROOM = Aggregate.sum("solver-room");

    /** The number of edges that have just been sent to the solver of a {@link WholePass}. */
    static final Aggregate SOLVER_EDGES = Aggregate.sum("solver-edges");

    /** For how many more passes any partition expects too many edges for the solver. */
    static final Aggregate BULK_AHEAD = Aggregate.max("bulk-ahead");

    private static final List<Way> WAYS = List.of(Way.values());

    /**
     * If a pass has over this many times as many links as the solver can take edges, all partitions join them in
     * rounds. Dropping repeats would hardly leave few enough.
     */
    private static final int BULK_LINKS_PER_EDGE = 6;
    /** Likewise, to {@linkplain #savesSupersteps save supersteps}. A wrong guess then costs a few, and a right one saves half or more. */
    private static final int BULK_LINKS_PER_EDGE_TO_SAVE_SUPERSTEPS = 16;

    /** To save supersteps, the solver takes this many times as many edges of each window. */
    private static final int MORE_EDGES_TO_SAVE_SUPERSTEPS = 4;

    /**
     * From about this cost of a barrier on, saving 8 to 13 of them outweighs the solver's 70 to 90 ms more for a window of 800,000
     * links. A quiet machine has 2 ms, and busy separate machines mostly 10 to 40.
     */
    private static final int SLOW_BARRIER_MILLIS = 8;

    /**
     * While large passes are expected, a partition looks up both accounts of its links at once only if it has at most
     * {@link Strategy#fewLinks} divided by this for each window.
     */
    private static final int FEWER_AFTER_BULK = 4;

    /**
     * {@link Climbs} may drop all but one in this many edges. So with up to this many times as many as the solver
     * takes, the pass waits a superstep and counts them again.
     */
    private static final int EDGES_PER_WEEDED_ONE = 3;

    private static final int HEAP_BYTES_PER_LINK = 400;
    private static final int COPIES_OF_TEXT = 10;

    private static final int WAY = 0;
    private static final int SHARING = 1;
    private static final int ROOM = 2;
    /** The field with how many edges the solver takes for each window. */
    private static final int EDGES_PER_WINDOW = 3;
    /** The field that is above 0 if partitions have expected a large pass, and so have not looked its links up in the way that weeds them. */
    private static final int EXPECTED_BULK = 4;

    private final LoopContext context;
    private final Strategy strategy;
    // Copied from the context, which may forward each call several times, since each link needs them.
    private final long window;
    private final long windowMillis;
    /**
     * One row with the fields above, added in the pass's first superstep. It is missing if another release saved this
     * loop, whose messages would mean other things.
     */
    private final Rows state;
    /** The later windows that the engine has offered to let share this pass. */
    private final Rows offered;

    Course(LoopContext context, Strategy strategy) {
        this.context = context;
        this.strategy = strategy;
        window = context.window();
        windowMillis = context.windowMillis();
        state = context.rows("course-v2", EXPECTED_BULK + 1);
        offered = context.rows("later-windows", 1);
    }

    /**
     * Returns the address to which the solver's messages go. It is the same in every window, since on a node that
     * solved only one window in hundreds the JIT would never compile that code.
     */
    static long solverOf(LoopContext context) {
        return Keys.address(context.partitions() - 1, 0);
    }

    /**
     * Tells whether this pass should spend processor time to save supersteps: readers wait for each, and they are slow. All partitions
     * agree on that.
     */
    static boolean savesSupersteps(Superstep step) {
        return step.headroom().isClosed() && step.headroom().barrierMillis() >= SLOW_BARRIER_MILLIS;
    }

    /** Returns the heap that some input needs, counted in links with integer ids and no kind. */
    static long weightOf(List<Rows> input) {
        long weight = 0;
        for (Rows batch : input) {
            weight += batch.size() + (long) batch.bytesOffset(batch.size()) * COPIES_OF_TEXT / HEAP_BYTES_PER_LINK;
        }
        return weight;
    }

    /**
     * Returns the most links, in {@code windows} windows together, for which a partition may look up both accounts at
     * once. With more, it sends each link to its accounts' owners in turn.
     */
    long linksToAsk(Superstep step, int windows) {
        long least = strategy.fewLinks() / FEWER_AFTER_BULK;
        long own = Math.max(least, step.headroom().heapBytes() / HEAP_BYTES_PER_LINK);
        if (SolverLoad.of(step).bulkAhead() > 0) {
            return Math.min(least * windows, own);
        }
        // Input falls on partitions unevenly, and one that is full stops all from sharing. The engine bounds the sum
        // for each node.
        return savesSupersteps(step)
                ? Math.max(least, step.headroom().nodeHeapBytes() / HEAP_BYTES_PER_LINK)
                : Math.min(strategy.solverEdges(context.partitions()) / 4 * windows, own);
    }

    /**
     * Starts the pass's counts, in its first superstep. {@code read} are the later windows that this partition allows
     * to share the pass.
     */
    void enter(Superstep step, List<LaterWindow> read) {
        state.add();
        step.laterWindows().forEach(later -> offered.add(later.window()));
        step.shareWith(read.size());
        step.contribute(BULK_AHEAD, SolverLoad.of(step).bulkAhead());
        step.contribute(
                LATER_ROWS,
                read.stream().mapToLong(later -> PassInput.size(later.input())).sum());
        step.contribute(MOST_READ, read.size());
        if (Keys.addressPartition(solverOf(context)) == context.partition()) {
            step.contribute(
                    SOLVER_ROOM,
                    Math.clamp(
                            SolverLoad.of(step).edgesIn(step.headroom().nodeHeapBytes()),
                            strategy.fewLinks(),
                            Integer.MAX_VALUE));
        }
    }

    /**
     * Decides how the edges are to be joined, as far as the counts allow. Call it first in each superstep but the
     * pass's first. Tells whether that has just been decided.
     */
    boolean advance(Superstep step) {
        if (state.isEmpty()) {
            throw new IllegalStateException("Another release saved this loop, so the window has to start again");
        }
        Way before = way();
        long open = step.aggregated(ContractionLoop.OPEN_EDGES);
        if (step.number() == ContractionLoop.ANSWERING) {
            weighLinks(step, open);
        } else if (before == Way.UNDECIDED && step.number() > ContractionLoop.FIRST_WITH_EDGES) {
            weighEdges(open, step.number() > Climbs.LAST_SUPERSTEP);
        }
        noteLoad(step, /* isDecidedNow= */ way() != before);
        step.shareWith(sharing());
        return way() != before;
    }

    /** Notes, in the solver's partition, how much heap it has needed for its edges. A few edges are no guide to many. */
    void noteSolved(Superstep step, int edges, long heapBytes) {
        if (edges > strategy.fewLinks() / FEWER_AFTER_BULK) {
            SolverLoad.of(step).noteSolved(edges, heapBytes);
        }
    }

    Way way() {
        return WAYS.get((int) state.get(0, WAY));
    }

    /** Returns the pass's own window, and then those that share it. */
    long[] windows() {
        long[] windows = new long[1 + sharing()];
        Arrays.setAll(windows, index -> index == 0 ? window : offered.get(index - 1, 0));
        return windows;
    }

    long lastWindow() {
        return sharing() == 0 ? window : offered.get(sharing() - 1, 0);
    }

    /** Returns the window of a link's time. */
    long windowOf(long time) {
        return offered.isEmpty() ? window : Math.max(window, time / windowMillis);
    }

    /**
     * Returns how few edges must be left after rounds of hooking for the solver to take over. That is less than
     * {@link #solverEdges}, since it then saves only the last few rounds.
     */
    long remainderEdges() {
        return Math.max(strategy.fewLinks(), solverEdges() / 4);
    }

    /** Returns how many edges the solver takes if it does all of a pass's joining. */
    private long solverEdges() {
        return Math.min(state.get(0, ROOM), state.get(0, EDGES_PER_WINDOW) * (1 + sharing()));
    }

    private void weighLinks(Superstep step, long links) {
        boolean savesSupersteps = savesSupersteps(step);
        state.set(0, ROOM, step.aggregated(SOLVER_ROOM));
        state.set(
                0,
                EDGES_PER_WINDOW,
                strategy.solverEdges(context.partitions()) * (savesSupersteps ? MORE_EDGES_TO_SAVE_SUPERSTEPS : 1));

        state.set(0, EXPECTED_BULK, step.aggregated(BULK_AHEAD));
        SolverLoad.of(step).noteStart(state.get(0, ROOM), (int) state.get(0, EXPECTED_BULK));
        if (links > (savesSupersteps ? BULK_LINKS_PER_EDGE_TO_SAVE_SUPERSTEPS : BULK_LINKS_PER_EDGE) * solverEdges()) {
            take(Way.HOOKING);
            return;
        }
        state.set(0, SHARING, step.aggregated(LaterWindow.SHARING));
        boolean hasWasted = step.aggregated(MOST_READ) > sharing() && step.aggregated(LATER_ROWS) > solverEdges();
        SolverLoad.of(step).noteSharing(sharing(), hasWasted);
        if (links + (sharing() == 0 ? 0 : step.aggregated(LATER_ROWS)) <= strategy.fewLinks()) {
            take(Way.WHOLE);
        }
    }

    private void weighEdges(long edges, boolean areWeeded) {
        if (edges <= solverEdges()) {
            take(Way.WHOLE);
        } else if (sharing() == 0 && (areWeeded || edges > EDGES_PER_WEEDED_ONE * solverEdges())) {
            take(Way.HOOKING);
        } else if (areWeeded) {
            // Let fewer windows share the pass. Unless the solver's heap is the limit, the average window has too many
            // edges by itself, so let none share it.
            long fitting = solverEdges() < state.get(0, ROOM) ? 1 : (1 + sharing()) * solverEdges() / edges;
            state.set(0, SHARING, Math.max(0, fitting - 1));
        }
    }

    private void noteLoad(Superstep step, boolean isDecidedNow) {
        SolverLoad load = SolverLoad.of(step);
        if (way() == Way.WHOLE) {
            if (isDecidedNow) {
                load.noteWhole(1 + sharing());
            }
            load.noteHandedOver(step.aggregated(SOLVER_EDGES));
        } else if (isDecidedNow) {
            boolean isSure = step.number() == ContractionLoop.ANSWERING || state.get(0, EXPECTED_BULK) == 0;
            load.noteBulk(isSure);
        }
    }

    private int sharing() {
        return (int) state.get(0, SHARING);
    }

    private void take(Way way) {
        state.set(0, WAY, WAYS.indexOf(way));
    }
}
