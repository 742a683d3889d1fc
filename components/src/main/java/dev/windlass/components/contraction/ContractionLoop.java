package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionIntake;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.tags.TagPass;
import dev.windlass.components.contraction.tags.TagPrefixes;

/**
 * One pass of contraction. Its parts overlap, because on a large cluster a superstep costs more than its work.
 *
 * <ol>
 *   <li>The {@link Intake} turns links into edges between accounts at or near the roots that earlier passes left.
 *       The {@link LinkKeeper} stores each on the way.
 *   <li>While many edges are open, the {@link EdgeRouter} sends each to its lower end. That {@linkplain Hooks hooks}
 *       itself by the earliest. Any other edge goes on from above that end, until its ends meet.
 *   <li>Once few are left, they are the {@link Remainder}, and one partition is their {@link Solver}.
 *   <li>All the while, {@link PointerJumping} keeps each hook pointing at the top of its tree.
 *   <li>{@link Attachment} stores the result.
 * </ol>
 *
 * <p>So there are two forests over the same accounts. Parents lead to the label, and are written once. Hooks hold the links that
 * joined, and a later pass of their window may replace them.
 */
final class ContractionLoop implements Loop {
    /** Links and edges that are not yet dropped, used for a hook or handed to the solver. It never rises. */
    static final Aggregate OPEN_EDGES = Aggregate.sum("open-edges");

    /** Partitions whose messages may yet lead to a hook or to a question. */
    static final Aggregate UNSETTLED = Aggregate.sum("unsettled");

    private static final int ANSWERING = 1;
    private static final int FIRST_WITH_EDGES = 2;

    private final int partition;
    private final LoopContext context;
    private final Strategy strategy;
    private final boolean keepsLinks;

    /** Has a row from the entry on. A loop that an earlier release saved has none, and its messages mean other things. */
    private final Rows entered;

    private final WaitingLinks waiting;
    private final Intake intake;
    private final Horizon horizon;
    private final PointerJumping jumping;
    private final Hooks hooks;
    private final Remainder remainder;
    private final Solver solver;
    private final Attachment attachment;
    private final TagPass tags;
    private final RetractionIntake retractions;

    ContractionLoop(LoopContext context, Strategy strategy, boolean keepsLinks, TagPrefixes prefixes, Expiry expiry) {
        if (context.partitions() > Handle.MAX_PARTITIONS) {
            throw new IllegalArgumentException("Contraction runs on at most " + Handle.MAX_PARTITIONS + " partitions");
        }
        this.context = context;
        this.strategy = strategy;
        this.keepsLinks = keepsLinks;
        partition = context.partition();
        entered = context.rows("entered-v4", 1);
        waiting = new WaitingLinks(context);
        intake = new Intake(context, strategy, waiting);
        horizon = new Horizon(context);
        jumping = new PointerJumping(context);
        hooks = new Hooks(context, jumping);
        remainder = new Remainder(context, hooks);
        solver = new Solver(context);
        attachment = new Attachment(context, horizon);
        tags = new TagPass(context, prefixes);
        retractions = new RetractionIntake(context, expiry);
    }

    @Override
    public void entry(Superstep step) {
        entered.add();
        if (keepsLinks) {
            LinkKeeper.enter(step);
            retractions.enter(step);
        }
        tags.enter(step);
        step.contribute(OPEN_EDGES, intake.enter(step));
    }

    @Override
    public void step(Superstep step) {
        if (entered.isEmpty()) {
            throw new IllegalStateException("Another release saved this loop, so the window has to start again");
        }
        tags.advance(step);
        if (keepsLinks) {
            retractions.advance(step);
        }
        Rows toTrace = new Rows(1);
        if (step.number() == ANSWERING) {
            horizon.learn(step);
            if (keepsLinks) {
                LinkKeeper.startIfEmpty(step);
            }
            // A small pass goes to the solver whole, so its traces need not wait for the edges.
            waiting.answer(step, isFewLeft(step) ? toTrace : null);
            remainder.trace(step, toTrace);
            step.contribute(OPEN_EDGES, waiting.size() + intake.forward(step));
            step.contribute(UNSETTLED, 1);
            return;
        }
        jumping.receive(step);
        Sightings sightings = keepsLinks ? LinkKeeper.open(step, context, step.aggregated(OPEN_EDGES)) : Sightings.NONE;
        boolean unsettled = step.aggregated(OPEN_EDGES) > 0 && moveEdges(step, toTrace, sightings);
        sightings.flush();
        remainder.trace(step, toTrace);
        unsettled |= solver.advance(step);
        Solver.acceptSolutions(step, hooks);
        unsettled |= hooks.answerJumps(step);
        unsettled |= jumping.ask(step);
        step.contribute(UNSETTLED, unsettled ? 1 : 0);
        attachOnceSettled(step);
        attachment.collect(step);
    }

    @Override
    public void finish(Finish finish) {
        if (waiting.size() > 0 || solver.hasEdges() || hooks.unattached() > 0) {
            throw new IllegalStateException("The loop has ended with links left in partition " + partition);
        }
        if (keepsLinks) {
            LinkKeeper.storeEnds(finish);
            retractions.finish(finish);
        }
        attachment.finish(finish, hooks);
        horizon.finish(finish);
        tags.finish(finish);
        PassInput.publishOtherRows(finish);
        finish.publish(LabelQueries.ACCOUNTS, finish.table(Forest.ACCOUNTS).size());
        finish.publish(LabelQueries.COMPONENTS, SizeIndex.countRoots(finish.table(SizeIndex.SIZES)));
    }

    /** Tells whether this partition has sent any links or edges. */
    private boolean moveEdges(Superstep step, Rows toTrace, Sightings sightings) {
        Rows edges = new Rows(Edge.WIDTH);
        int open = waiting.release(step, edges, sightings);
        int firstUntraced = step.number() == FIRST_WITH_EDGES ? edges.size() : 0;
        Rows own = new Rows(Edge.WIDTH);
        HalfLinks.addEdges(step, partition, isFewLeft(step) ? edges : own, edges, sightings);
        hooks.acceptProposals(step, own, edges);
        if (isFewLeft(step)) {
            remainder.handOver(step, edges);
            Remainder.addEnds(edges, firstUntraced, toTrace);
        } else {
            open += EdgeRouter.propose(step, edges, strategy);
        }
        step.contribute(OPEN_EDGES, open);
        return open > 0 || !edges.isEmpty();
    }

    private void attachOnceSettled(Superstep step) {
        if (hooks.unattached() == 0) {
            return;
        }
        if (step.aggregated(UNSETTLED) == 0 || jumping.knowsAllSurvivors()) {
            attachment.attach(step, hooks, jumping);
        } else {
            step.voteToContinue();
        }
    }

    private boolean isFewLeft(Superstep step) {
        return step.aggregated(OPEN_EDGES) <= strategy.remainderEdges();
    }
}
