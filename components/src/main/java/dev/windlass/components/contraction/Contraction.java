package dev.windlass.components.contraction;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.query.ForestReader;
import dev.windlass.components.contraction.store.Corrections;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;

/**
 * Keeps components as a forest of accounts, whose roots hold the size and the label. A window's cost follows its links,
 * and not the graph or the size of what it merges. State grows with accounts, and not with links.
 */
public final class Contraction implements Job {
    /** About one partition's share of a full-size window, so the solver is never much busier than the others. */
    private static final int REMAINDER_EDGES = 16_384;

    /** A root with more edges than this in one partition gets only the best. The rest wait to hear where it was hooked. */
    private static final int MAX_PROPOSALS_FOR_A_ROOT = 3;

    private final int remainderEdges;
    private final int maxProposals;

    public Contraction() {
        this(REMAINDER_EDGES);
    }

    Contraction(int remainderEdges) {
        this(remainderEdges, MAX_PROPOSALS_FOR_A_ROOT);
    }

    private Contraction(int remainderEdges, int maxProposals) {
        this.remainderEdges = remainderEdges;
        this.maxProposals = maxProposals;
    }

    /** Returns the job without its remedy for hubs, to show what that is worth. */
    public static Contraction withoutHubRemedy() {
        return new Contraction(REMAINDER_EDGES, Integer.MAX_VALUE);
    }

    public static RingReader reader(PublishedWindow window) {
        return new ForestReader(window);
    }

    @Override
    public void define(Dataflow flow) {
        flow.declare(Forest.ACCOUNTS, Forest.ARRIVALS, SizeIndex.SIZES, SizeIndex.ENTRIES);
        flow.declare(MergeLog.MERGES, MergeLog.GROUPS, MergeLog.FORMER_RINGS, Corrections.LINKS);
        flow.declare(Intake.QUESTIONS, Intake.ANSWERS, EdgeRouter.QUESTIONS, EdgeRouter.ANSWERS, Hooks.PROPOSALS);
        flow.declare(PointerJumping.QUESTIONS, PointerJumping.ANSWERS, Attachment.GROUPS);
        flow.declare(Remainder.TRACES, Solver.EDGES, Solver.REPORTS, Solver.SOLUTIONS);
        flow.declare(Corrector.HOOKS, Corrector.RIVALS);
        flow.declare(ContractionLoop.OPEN_EDGES, ContractionLoop.UNSETTLED);
        ForestReader.declareQueries(flow);
        flow.source(Link.FORMAT)
                .window()
                .iterateIncrementally(context -> new ContractionLoop(context, remainderEdges, maxProposals));
    }
}
