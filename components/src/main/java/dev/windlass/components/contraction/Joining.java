package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;

/**
 * The second half of a pass, which turns edges into hooks and stores those. {@link ContractionLoop} describes the
 * steps.
 */
final class Joining {
    private final Strategy strategy;
    private final long solverEdges;
    private final PointerJumping jumping;
    private final Hooks hooks;
    private final Remainder remainder;
    private final Solver solver;
    private final Attachment attachment;

    /** The edges that a partition has made from links in one superstep. */
    static final class NewEdges {
        /** The edges whose near end is an account of this partition and is the lower end, so that they need no further message. */
        final Rows own = new Rows(Edge.WIDTH);

        final Rows others = new Rows(Edge.WIDTH);

        /** How many of the {@link #others} have had their ends traced to their roots. */
        int traced;

        /**
         * How many edges are still to come: this partition's links that are on their way to their second account, and its edges that
         * wait at the {@link Gate}.
         */
        int linksSent;
    }

    Joining(LoopContext context, Strategy strategy, Horizon horizon) {
        this(context, strategy, horizon, strategy.fewLinks());
    }

    /** {@code solverEdges} is how few edges must be left for one partition to solve them alone. It must be the same in all partitions. */
    Joining(LoopContext context, Strategy strategy, Horizon horizon, long solverEdges) {
        this.solverEdges = solverEdges;
        this.strategy = strategy;
        jumping = new PointerJumping(context);
        hooks = new Hooks(context, jumping);
        remainder = new Remainder(context, hooks);
        solver = new Solver(context);
        attachment = new Attachment(context, horizon);
    }

    void advance(Superstep step, NewEdges edges) {
        Rows toTrace = new Rows(1);
        jumping.receive(step);
        boolean unsettled = step.aggregated(ContractionLoop.OPEN_EDGES) > 0 && moveEdges(step, edges, toTrace);
        remainder.trace(step, toTrace, Remainder.Roots.PLAINLY);
        unsettled |= solver.advance(step);
        Solver.acceptSolutions(step, hooks);
        unsettled |= hooks.answerJumps(step);
        unsettled |= jumping.ask(step);
        step.contribute(ContractionLoop.UNSETTLED, unsettled ? 1 : 0);
        attachOnceSettled(step);
        attachment.collect(step);
    }

    boolean hasEdges() {
        return solver.hasEdges() || hooks.unattached() > 0;
    }

    void finish(Finish finish) {
        attachment.finish(finish, hooks);
    }

    boolean isFewLeft(Superstep step) {
        return step.aggregated(ContractionLoop.OPEN_EDGES) <= solverEdges;
    }

    /**
     * Moves this superstep's edges on: to their lower ends, or to the solver once few are left. Tells whether this partition has
     * sent any links or edges.
     */
    private boolean moveEdges(Superstep step, NewEdges made, Rows toTrace) {
        Rows edges = made.others;
        int open = made.linksSent;
        hooks.acceptProposals(step, made.own, edges);
        if (isFewLeft(step)) {
            remainder.handOver(step, edges);
            Remainder.addEnds(edges, made.traced, toTrace);
        } else {
            open += EdgeRouter.propose(step, edges, strategy);
        }
        step.contribute(ContractionLoop.OPEN_EDGES, open);
        return open > 0 || !edges.isEmpty();
    }

    private void attachOnceSettled(Superstep step) {
        if (hooks.unattached() == 0) {
            return;
        }
        if (step.aggregated(ContractionLoop.UNSETTLED) == 0 || jumping.knowsAllSurvivors()) {
            attachment.attach(step, hooks, jumping);
        } else {
            step.voteToContinue();
        }
    }
}
