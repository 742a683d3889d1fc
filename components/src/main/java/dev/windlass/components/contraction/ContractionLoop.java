package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.SizeIndex;

/**
 * One window of contraction.
 *
 * <ol>
 *   <li>The {@link Intake} turns links into edges between the trees that earlier windows left.
 *   <li>While many edges are open, an {@link EdgeRouter} sends each to the lower of its roots. That root {@linkplain
 *       Hooks hooks} itself by the best one, and passes the rest on to its target, all in one superstep.
 *   <li>Once few are left, one partition solves the {@link Remainder}.
 *   <li>{@link PointerJumping} finds each hooked root's survivor, and {@link Attachment} stores the result.
 * </ol>
 *
 * <p>The count of open edges never rises, so every partition tells the phase from it alone.
 */
final class ContractionLoop implements Loop {
    /** Edges that are held or proposed: not yet dropped, used for a hook or handed to the solver. */
    static final Aggregate OPEN_EDGES = Aggregate.sum("open-edges");

    private final int remainderEdges;
    private final Intake intake;
    private final EdgeRouter evenRouter;
    private final EdgeRouter oddRouter;
    private final Hooks hooks;
    private final Remainder remainder;
    private final PointerJumping jumping;
    private final Attachment attachment;

    ContractionLoop(LoopContext context, int remainderEdges, int maxProposals) {
        if (context.partitions() > Handle.MAX_PARTITIONS) {
            throw new IllegalArgumentException("Contraction runs on at most " + Handle.MAX_PARTITIONS + " partitions");
        }
        this.remainderEdges = remainderEdges;
        intake = new Intake(context);
        evenRouter = new EdgeRouter(context, "even", maxProposals);
        oddRouter = new EdgeRouter(context, "odd", maxProposals);
        hooks = new Hooks(context);
        remainder = new Remainder(context);
        jumping = new PointerJumping(context, hooks);
        attachment = new Attachment(context);
    }

    @Override
    public void prepare(Rows batch) {
        intake.prepare(batch);
    }

    @Override
    public void entry(Superstep step) {
        intake.ask(step);
    }

    @Override
    public void step(Superstep step) {
        if (step.number() == 1) {
            intake.answer(step);
            step.contribute(OPEN_EDGES, intake.waiting());
        } else if (step.aggregated(OPEN_EDGES) > 0 || step.aggregated(Remainder.TRACES_SENT) > 0) {
            contract(step);
        } else {
            settle(step);
        }
    }

    @Override
    public void finish(Finish finish) {
        attachment.finish(finish);
        finish.publish(LabelQueries.ACCOUNTS, finish.table(Forest.ACCOUNTS).size());
        finish.publish(LabelQueries.COMPONENTS, SizeIndex.countRoots(finish.table(SizeIndex.SIZES)));
    }

    private void contract(Superstep step) {
        EdgeRouter router = step.number() % 2 == 0 ? evenRouter : oddRouter;
        Rows edges = new Rows(Edge.WIDTH);
        intake.addEdges(step, edges);
        router.release(step, edges);
        hooks.acceptProposals(step, edges);
        // After the proposals, so that a root whose edges are being held has a target to name.
        Climb.answer(step, hooks);
        remainder.collect(step, hooks);
        long proposed = 0;
        if (step.aggregated(OPEN_EDGES) > remainderEdges) {
            proposed = router.propose(step, edges);
        } else {
            router.handOver(step, edges, remainder);
        }
        step.contribute(OPEN_EDGES, proposed + evenRouter.held() + oddRouter.held());
        if (hooks.hasRecords()) {
            step.voteToContinue();
        }
    }

    private void settle(Superstep step) {
        remainder.collect(step, hooks);
        remainder.solve(step);
        Remainder.acceptSolutions(step, hooks);
        if (hooks.hasRecords() && jumping.advance(step)) {
            attachment.attach(step, hooks);
        }
        // After the jump, so that the answers carry its progress.
        Climb.answer(step, hooks);
        attachment.collect(step);
    }
}
