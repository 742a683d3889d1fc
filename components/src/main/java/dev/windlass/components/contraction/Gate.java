package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.caps.Census;
import dev.windlass.components.contraction.caps.FullAccounts;
import dev.windlass.components.contraction.caps.HeldEdges;
import dev.windlass.components.contraction.caps.Standing;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;
import java.util.List;

/**
 * Holds back one partition's edges that have a capped account, until the {@link Census} has told which accounts are full, and then
 * drops the edges of those accounts. The others go on to be joined if the pass is <em>closing</em>, which means that it has the last
 * of its window's input. Otherwise a later link may still make an account full, so they are stored as {@link HeldEdges} until a
 * closing pass.
 *
 * <p>While an edge is here, the addresses of its accounts carry their {@link Standing} bits.
 */
final class Gate {
    /** The flags {@code LACKS_INPUT} and {@code LEAVES_EDGES}, ORed over all partitions. It is 0 if this pass finishes the window. */
    private static final Aggregate UNFINISHED = new Aggregate("unfinished-window", 0, (left, right) -> left | right);

    private static final long LACKS_INPUT = 1;
    private static final long LEAVES_EDGES = 2;

    private static final int[] ACCOUNTS = {Edge.NEAR_ACCOUNT, Edge.FAR_ACCOUNT};

    private enum State {
        /** The value of {@link Gate#UNFINISHED}, which is known from the pass's second superstep on. */
        UNFINISHED,
        /** How many {@link HeldEdges} the pass's first superstep has read from the disk. */
        TAKEN
    }

    private final LoopContext context;
    private final Course course;
    private final FullAccounts full;
    private final Census census;
    private final Variables<State> state;

    /** The edges from this pass's links that wait to hear whether their accounts are full. */
    private final Climbs waiting;

    /**
     * The {@link HeldEdges} of earlier passes. They are added to {@link #waiting} only after that has dropped the edges
     * whose ends are already in one ring.
     */
    private final Rows taken;

    /** Each account that the {@link Census} has reported as full, and from which window. */
    private final KeyedRows verdicts;

    /** Whether all full accounts have been reported, so that the edges may go on. It is set anew in each superstep. */
    private boolean isOpen;

    Gate(LoopContext context, BindingRules rules, Course course) {
        this.context = context;
        this.course = course;
        full = new FullAccounts(context, rules);
        census = new Census(context, rules, full);
        state = new Variables<>(context, "gate");
        waiting = new Climbs(context, "gated");
        taken = context.rows("taken-edges", Edge.WIDTH);
        verdicts = context.keyedRows("verdicts", 2);
    }

    static void declareIn(Dataflow flow) {
        flow.declare(UNFINISHED, HeldEdges.ARCHIVE);
        Census.declareIn(flow);
    }

    /** Runs the pass's first superstep, and returns how many later windows this partition allows to share the pass. */
    int enter(Superstep step) {
        boolean hasLastInput = step.hasLastInput() || context.pass() == LoopContext.MAX_PASSES - 1;
        if (hasLastInput) {
            takeHeld(step);
        }
        long unfinished = (hasLastInput ? 0 : LACKS_INPUT) | (taken.size() < HeldEdges.left(step) ? LEAVES_EDGES : 0);
        step.contribute(UNFINISHED, unfinished);
        // A removed full account stops being full when this window ends. A later window that shared the pass would
        // still see it as full.
        boolean hasGone = full.noteGone(step);
        List<LaterWindow> offered = unfinished != 0 || hasGone ? List.of() : step.laterWindows();
        return (int) offered.stream().takeWhile(LaterWindow::hasLastInput).count();
    }

    /**
     * Advances the {@link Census} and takes in its reports of full accounts. Call it first in each superstep after the
     * pass's first.
     */
    void advance(Superstep step) {
        if (step.number() == ContractionLoop.ANSWERING) {
            state.set(State.UNFINISHED, step.aggregated(UNFINISHED));
            if (!isClosing()) {
                taken.clear();
                state.set(State.TAKEN, 0);
            }
        } else if (step.number() == Climbs.LAST_SUPERSTEP) {
            waiting.dropJoined(step);
            waiting.edges().addRange(taken, 0, taken.size());
            taken.clear();
        }
        isOpen = census.advance(step);
        for (Rows batch : step.inbox(Census.VERDICTS)) {
            for (int row = 0; row < batch.size(); row++) {
                verdicts.set(verdicts.insert(batch.get(row, 1)), 1, batch.get(row, 2));
            }
        }
    }

    /** Returns the edges that wait at the gate. The caller adds new ones to them. */
    Climbs waiting() {
        return waiting;
    }

    boolean hasEdges() {
        return !waiting.edges().isEmpty() || !taken.isEmpty();
    }

    /**
     * Adds the edges that may now be joined to {@code out}. Call it after the superstep's last new edge has been added to
     * {@link #waiting}.
     *
     * @param linksSent how many links this partition has just forwarded because it knows only one of their accounts
     * @return how many edges it may still release in a later superstep
     */
    int release(Superstep step, int linksSent, Rows out) {
        step.contribute(Census.MORE_TO_COME, linksSent);
        if (!hasEdges()) {
            return 0;
        }
        if (step.number() > Climbs.LAST_SUPERSTEP) {
            waiting.dropBeyond(course);
        }
        if (!isOpen) {
            step.voteToContinue();
            return isClosing() ? waiting.edges().size() + taken.size() : 0;
        }
        Rows edges = waiting.edges();
        if (verdicts.size() > 0) {
            waiting.keep(row -> binds(edges, row));
        }
        if (isClosing()) {
            clearStandings(edges);
            waiting.dropParallel(Edge.NEAR, Edge.FAR);
            out.addRange(edges, 0, edges.size());
        } else {
            waiting.dropParallel(Edge.NEAR_ACCOUNT, Edge.FAR_ACCOUNT);
            HeldEdges.add(step, edges);
        }
        edges.clear();
        return 0;
    }

    /**
     * Stores the pass's results, and asks for another pass at the window's close if edges are still held. {@code wantsClose} asks
     * for that pass even if none are.
     */
    void finish(Finish finish, boolean wantsClose) {
        if (state.get(State.TAKEN) > 0) {
            HeldEdges.pass(finish, (int) state.get(State.TAKEN));
        }
        // Read the aggregate again, since a pass that had only one superstep has never called advance().
        state.add(State.UNFINISHED, finish.aggregated(UNFINISHED));
        full.store(finish, context.window());
        if (isClosing()) {
            full.forgetGone(finish, Rebuild.isFollowing(finish));
        }
        if (!isSettled() && (wantsClose || HeldEdges.left(finish) > 0 || full.hasGone(finish))) {
            finish.awaitClose();
        }
    }

    void finishLater(Finish finish, long window) {
        full.store(finish, window);
    }

    /** Tells whether all of the window's links that bind are now joined. It is valid once the pass has finished. */
    boolean isSettled() {
        return !state.is(State.UNFINISHED);
    }

    private boolean isClosing() {
        return (state.get(State.UNFINISHED) & LACKS_INPUT) == 0;
    }

    private void takeHeld(Superstep step) {
        HeldEdges.read(step, LoopContext.MAX_PASSES - context.pass(), taken);
        state.set(State.TAKEN, taken.size());
        step.contribute(ContractionLoop.OPEN_EDGES, taken.size());
        Outbox owners = step.outbox(Census.SIGHTINGS);
        KeyedRows asked = new KeyedRows(1);
        long latestTime = Long.MIN_VALUE;
        for (int row = 0; row < taken.size(); row++) {
            latestTime = Math.max(latestTime, taken.get(row, Edge.TIME));
            for (int field : ACCOUNTS) {
                long account = taken.get(row, field);
                int next = asked.size();
                if (Standing.mayFill(account) && asked.insert(Handle.address(account)) == next) {
                    Census.ask(owners, context.partition(), account);
                }
            }
        }
        step.contribute(Horizon.LATEST_TIME, latestTime);
    }

    private boolean binds(Rows edges, int row) {
        long window = course.windowOf(edges.get(row, Edge.TIME));
        for (int field : ACCOUNTS) {
            int verdict = verdicts.find(Handle.address(edges.get(row, field)));
            if (verdict != KeyedRows.ABSENT && verdicts.get(verdict, 1) <= window) {
                return false;
            }
        }
        return true;
    }

    private static void clearStandings(Rows edges) {
        for (int row = 0; row < edges.size(); row++) {
            for (int field : ACCOUNTS) {
                edges.set(row, field, Standing.without(edges.get(row, field)));
            }
        }
    }
}
