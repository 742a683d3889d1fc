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
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.tags.TagPass;
import dev.windlass.components.contraction.tags.TagPrefixes;
import org.jspecify.annotations.Nullable;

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

    private final boolean keepsLinks;

    /** Has a row from the entry on. A loop that an earlier release saved has none, and its messages mean other things. */
    private final Rows entered;

    private final WaitingLinks waiting;
    private final Intake intake;
    private final Horizon horizon;
    private final Joining joining;
    private final @Nullable Rows copies;
    private final TagPass tags;
    private final RetractionIntake retractions;

    /** {@code copies} takes each link by its addresses, for a second forest. */
    ContractionLoop(
            LoopContext context,
            Strategy strategy,
            boolean keepsLinks,
            TagPrefixes prefixes,
            Expiry expiry,
            @Nullable Rows copies) {
        if (context.partitions() > Handle.MAX_PARTITIONS) {
            throw new IllegalArgumentException("Contraction runs on at most " + Handle.MAX_PARTITIONS + " partitions");
        }
        this.context = context;
        this.copies = copies;
        this.keepsLinks = keepsLinks;
        partition = context.partition();
        entered = context.rows("entered-v4", 1);
        waiting = new WaitingLinks(context);
        intake = new Intake(context, strategy, waiting);
        horizon = new Horizon(context);
        joining = new Joining(context, strategy, horizon);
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
            if (step.number() == ANSWERING) {
                LinkKeeper.startIfEmpty(step);
            }
            retractions.advance(step);
        }
        if (step.number() == ANSWERING) {
            Rows toTrace = new Rows(1);
            horizon.learn(step);
            // A small pass goes to the solver whole, so its traces need not wait for the edges.
            waiting.answer(step, joining.isFewLeft(step) ? toTrace : null);
            joining.trace(step, toTrace);
            step.contribute(OPEN_EDGES, waiting.size() + intake.forward(step));
            step.contribute(UNSETTLED, 1);
            return;
        }

        if (!step.hasMessages() && waiting.size() == 0 && !joining.hasEdges()) {
            return;
        }
        Sightings sightings = keepsLinks ? LinkKeeper.open(step, context, step.aggregated(OPEN_EDGES)) : Sightings.NONE;
        joining.advance(step, makeEdges(step, copies == null ? sightings : new CopiedSightings(sightings, copies)));
    }

    @Override
    public void finish(Finish finish) {
        if (waiting.size() > 0 || joining.hasEdges()) {
            throw new IllegalStateException("The loop has ended with links left in partition " + partition);
        }
        if (keepsLinks) {
            LinkKeeper.storeEnds(finish);
            retractions.finish(finish);
        }
        joining.finish(finish);
        horizon.finish(finish);
        tags.finish(finish);
        TagPass.publish(finish);
        PassInput.publishOtherRows(finish);
        finish.publish(LabelQueries.ACCOUNTS, Nodes.countAccounts(finish.table(Forest.ACCOUNTS)));
        finish.publish(LabelQueries.COMPONENTS, SizeIndex.countRoots(finish.table(SizeIndex.SIZES)));
    }

    /** Returns the {@linkplain TagPass#changed changes of tags}. */
    Rows changedTags() {
        return tags.changed();
    }

    private Joining.NewEdges makeEdges(Superstep step, Sightings sightings) {
        Joining.NewEdges edges = new Joining.NewEdges();
        if (step.aggregated(OPEN_EDGES) > 0) {
            edges.linksSent = waiting.release(step, edges.others, sightings);
            edges.traced = step.number() == FIRST_WITH_EDGES ? edges.others.size() : 0;
            HalfLinks.addEdges(
                    step,
                    partition,
                    step.aggregated(OPEN_EDGES) / context.partitions(),
                    joining.isFewLeft(step) ? edges.others : edges.own,
                    edges.others,
                    sightings);
        }
        sightings.flush();
        return edges;
    }
}
