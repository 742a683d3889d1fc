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
    /** How many edges fit into the solver's heap. */
    static final Aggregate SOLVER_ROOM = Aggregate.sum("solver-room");

    /** The number of edges that have just been sent to the solver of a {@link WholePass}. */
    static final Aggregate SOLVER_EDGES = Aggregate.sum("solver-edges");

    private static final List<Way> WAYS = List.of(Way.values());

    /**
     * If a pass has over this many times as many links as the solver can take edges, all partitions join them in
     * rounds. Dropping repeats would hardly leave few enough.
     */
    private static final int BULK_LINKS_PER_EDGE = 6;
    /** After a pass that was too large for the solver, this many further passes are expected to be large too. */
    private static final int PASSES_AFTER_BULK = 4;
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
    /**
     * The heap reckoned for each of the solver's edges. That is twice what one takes with its accounts and messages, so
     * that the solver leaves half of its node's spare heap to other partitions.
     */
    private static final int HEAP_BYTES_PER_EDGE = 1_000;

    /**
     * When estimating how many windows the next pass can take, plan to fill only this share of the solver's heap, since
     * the next windows may have more edges than the last ones had.
     */
    private static final double PLANNED_SHARE_OF_ROOM = 0.8;

    private static final int WAY = 0;
    private static final int SHARING = 1;
    private static final int ROOM = 2;
    private static final int EDGES = 3;

    private final LoopContext context;
    private final Strategy strategy;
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
        state = context.rows("course-v1", EDGES + 1);
        offered = context.rows("later-windows", 1);
    }

    /**
     * Returns the address to which the solver's messages go. It is the same in every window, since on a node that
     * solved only one window in hundreds the JIT would never compile that code.
     */
    static long solverOf(LoopContext context) {
        return Keys.address(context.partitions() - 1, 0);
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
     * Returns how many later windows the solver is likely to have room for. The links of any more would be looked up
     * only to be dropped, in pass after pass, so that a cluster that is behind would get ever slower.
     */
    static int laterWindowsToTry(Superstep step) {
        return step.memo(LastPass.class, LastPass::new).laterWindowsThatFit;
    }

    /**
     * Returns the most links, in {@code windows} windows together, for which a partition may look up both accounts at
     * once. With more, it sends each link to its accounts' owners in turn.
     */
    long linksToAsk(Superstep step, int windows) {
        long forEach = step.memo(LastPass.class, LastPass::new).bulkIsExpectedFor > 0
                ? strategy.fewLinks() / FEWER_AFTER_BULK
                : strategy.solverEdges(context.partitions()) / 4;
        return Math.min(
                forEach * windows,
                Math.max(strategy.fewLinks() / FEWER_AFTER_BULK, step.headroom().heapBytes() / HEAP_BYTES_PER_LINK));
    }

    /**
     * Starts the pass's counts, in its first superstep. {@code read} are the later windows that this partition allows
     * to share the pass.
     */
    void enter(Superstep step, List<LaterWindow> read) {
        state.add();
        step.laterWindows().forEach(later -> offered.add(later.window()));
        step.shareWith(read.size());
        read.forEach(later -> step.contribute(LATER_ROWS, PassInput.size(later.input())));
        if (Keys.addressPartition(solverOf(context)) == context.partition()) {
            step.contribute(
                    SOLVER_ROOM,
                    Math.clamp(
                            step.headroom().nodeHeapBytes() / HEAP_BYTES_PER_EDGE,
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
        if (way() == Way.HOOKING && before != Way.HOOKING) {
            LastPass last = step.memo(LastPass.class, LastPass::new);
            last.bulkIsExpectedFor = PASSES_AFTER_BULK;
            last.laterWindowsThatFit = 0;
        }
        noteEdges(step);
        step.shareWith(sharing());
        return way() != before;
    }

    Way way() {
        return WAYS.get((int) state.get(0, WAY));
    }

    /** Returns the pass's own window, and then those that share it. */
    long[] windows() {
        long[] windows = new long[1 + sharing()];
        Arrays.setAll(windows, index -> index == 0 ? context.window() : offered.get(index - 1, 0));
        return windows;
    }

    long lastWindow() {
        return sharing() == 0 ? context.window() : offered.get(sharing() - 1, 0);
    }

    /** Returns the window of a link's time. */
    long windowOf(long time) {
        return offered.isEmpty() ? context.window() : Math.max(context.window(), time / context.windowMillis());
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
        return Math.min(state.get(0, ROOM), strategy.solverEdges(context.partitions()) * (1 + sharing()));
    }

    private void weighLinks(Superstep step, long links) {
        state.set(0, ROOM, step.aggregated(SOLVER_ROOM));

        LastPass last = step.memo(LastPass.class, LastPass::new);
        last.bulkIsExpectedFor = Math.max(0, last.bulkIsExpectedFor - 1);
        if (links > BULK_LINKS_PER_EDGE * solverEdges()) {
            take(Way.HOOKING);
            return;
        }
        state.set(0, SHARING, step.aggregated(LaterWindow.SHARING));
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

    private void noteEdges(Superstep step) {
        if (way() == Way.WHOLE) {
            long edges = state.get(0, EDGES) + step.aggregated(SOLVER_EDGES);
            state.set(0, EDGES, edges);
            double windows = PLANNED_SHARE_OF_ROOM * state.get(0, ROOM) * (1 + sharing()) / Math.max(1, edges);
            step.memo(LastPass.class, LastPass::new).laterWindowsThatFit = (int) Math.max(0, windows - 1);
        }
    }

    private int sharing() {
        return (int) state.get(0, SHARING);
    }

    private void take(Way way) {
        state.set(0, WAY, WAYS.indexOf(way));
    }

    private static final class LastPass {
        int bulkIsExpectedFor;
        int laterWindowsThatFit = Integer.MAX_VALUE;
    }
}
