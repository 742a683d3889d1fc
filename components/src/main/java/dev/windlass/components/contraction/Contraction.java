package dev.windlass.components.contraction;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.query.ForestReader;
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

    private final int remainderEdges;

    public Contraction() {
        this(REMAINDER_EDGES);
    }

    Contraction(int remainderEdges) {
        this.remainderEdges = remainderEdges;
    }

    public static RingReader reader(PublishedWindow window) {
        return new ForestReader(window);
    }

    @Override
    public void define(Dataflow flow) {
        flow.declare(Forest.ACCOUNTS, Forest.ARRIVALS, SizeIndex.SIZES, SizeIndex.ENTRIES);
        flow.declare(MergeLog.MERGES, MergeLog.GROUPS, MergeLog.FORMER_RINGS);
        flow.declare(Intake.QUESTIONS, Intake.ANSWERS, Climb.QUESTIONS, Climb.ANSWERS);
        flow.declare(Hooks.PROPOSALS, Attachment.GROUPS, ContractionLoop.OPEN_EDGES);
        flow.declare(Remainder.EDGES, Remainder.TRACES, Remainder.TRACED_HOOKS, Remainder.SOLUTIONS);
        flow.declare(Remainder.TRACES_SENT);
        ForestReader.declareQueries(flow);
        flow.source(Link.FORMAT).window().iterateIncrementally(context -> new ContractionLoop(context, remainderEdges));
    }
}
