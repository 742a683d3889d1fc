package dev.windlass.components.contraction;

import dev.windlass.components.contraction.split.Effort;

/**
 * The choices that decide what a pass costs, and never what it gives.
 *
 * @param remainderEdges how many edges are few enough for the {@link Solver}
 * @param sparesHubs whether a partition combines the links and edges of a busy account before it sends them
 */
record Strategy(int remainderEdges, boolean sparesHubs, Effort effort) {
    /** About one partition's share of a full-size window, so the solver is never much busier than the others. */
    static final Strategy DEFAULT = new Strategy(16_384, true, Effort.DEFAULT);

    /** Returns up to how many links of a partition suggest a pass that the solver will take whole. */
    int fewLinks() {
        return remainderEdges / 4;
    }
}
