package dev.windlass.components.propagation;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.common.LabelReader;
import dev.windlass.components.common.RingTags;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.ComponentsReader;

/**
 * Keeps every account's neighbours and label. A window adds its links, and passes smaller labels on until none changes.
 * Its supersteps follow the diameter of what it relabels, and its state grows with the number of distinct links.
 */
public final class Propagation implements Job {
    private static final LabelQueries QUERIES = new LabelQueries(LabelledAccounts.LAYOUT, RingTags.NONE);

    private static final int MIN_HUB_DEGREE = 256;

    private final int minHubDegree;

    public Propagation() {
        this(MIN_HUB_DEGREE);
    }

    private Propagation(int minHubDegree) {
        this.minHubDegree = minHubDegree;
    }

    /** Returns the job without its special handling of hubs, so that a benchmark can show what that gains. */
    public static Propagation withoutHubRemedy() {
        return new Propagation(Integer.MAX_VALUE);
    }

    public static ComponentsReader reader(PublishedWindow window) {
        return new LabelReader(window, QUERIES);
    }

    @Override
    public void define(Dataflow flow) {
        QUERIES.declareIn(flow);
        flow.declare(Neighbours.LISTS, Neighbours.ENTRIES, Offers.TO_ACCOUNTS, Offers.TO_MIRRORS, Offers.SENT);
        flow.declare(LinkPlacement.QUESTIONS, LinkPlacement.ANSWERS, LinkPlacement.NEIGHBOURS);
        flow.declare(PropagationLoop.SIZE_CHANGES, PropagationLoop.COMPONENT_COUNT);
        flow.source(Link.FORMAT).window().iterate(context -> new PropagationLoop(context, minHubDegree));
    }
}
