package dev.windlass.components.contraction;

import dev.windlass.components.contraction.split.Effort;

/**
 * The choices that decide what a pass costs, and never what it gives.
 *
 * @param remainderEdges how many edges of one window are few enough for the solver of a small cluster
 * @param sparesHubs whether a partition combines the links and edges of a busy account before it sends them
 */
record Strategy(int remainderEdges, boolean sparesHubs, Effort effort) {
    /** Solving so many takes about as long as the rounds of hooking that it saves. */
    static final Strategy DEFAULT = new Strategy(65_536, true, Effort.DEFAULT);

    /** From about 16 nodes on, a superstep takes the longer the more there are. */
    private static final int SMALL_CLUSTER_PARTITIONS = 128;

    long solverEdges(int partitions) {
        return (long) remainderEdges * Math.max(partitions, SMALL_CLUSTER_PARTITIONS) / SMALL_CLUSTER_PARTITIONS;
    }

    /** Returns how many the solver takes of links that are joined anew, when nobody has asked it about its heap. */
    long rejoinedEdges(int partitions) {
        return Math.min(remainderEdges, solverEdges(partitions) / 4);
    }

    /** Returns how many links or edges any solver can take, whatever its heap and however many of them join nothing. */
    int fewLinks() {
        return remainderEdges / 4;
    }
}
