package dev.windlass.components.contraction;

import dev.windlass.components.contraction.split.Effort;

/**
 * The choices that decide what a pass costs, and never its result.
 *
 * @param remainderEdges how many edges of one window are few enough for the solver of a small cluster
 * @param sparesHubs whether a partition combines the links and edges of a busy account before it sends them
 */
record Strategy(int remainderEdges, boolean sparesHubs, Effort effort) {
    /** Solving 65,536 edges in one partition takes about as long as the rounds of hooking that it saves. */
    static final Strategy DEFAULT = new Strategy(65_536, true, Effort.DEFAULT);

    /**
     * Beyond this many partitions, which is about 16 nodes, supersteps get slower as the cluster grows. So the solver
     * takes proportionally more edges there.
     */
    private static final int SMALL_CLUSTER_PARTITIONS = 128;

    long solverEdges(int partitions) {
        return (long) remainderEdges * Math.max(partitions, SMALL_CLUSTER_PARTITIONS) / SMALL_CLUSTER_PARTITIONS;
    }

    /**
     * Returns how many edges the solver takes when links are joined anew after a removal. It is cautious, since the
     * solver's spare heap is not known then.
     */
    long rejoinedEdges(int partitions) {
        return Math.min(remainderEdges, solverEdges(partitions) / 4);
    }

    /**
     * Returns a number of links or edges that any solver can take, however small its heap, without weeding out first
     * those that join nothing.
     */
    int fewLinks() {
        return remainderEdges / 4;
    }
}
