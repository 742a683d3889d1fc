package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * How many times longer than a small cluster this one tolerates a silent or slow leader. An election makes every node
 * connect again, and moves a state that grows with the cluster, so a large one gains less from a hasty election.
 *
 * @param starvation the factor that this voter's own {@link Starvation} calls for just now
 */
record Patience(int factor, IntSupplier starvation) {
    private static final int NODES_PER_STEP = 50;
    private static final int MAX_FACTOR = 3;

    static Patience of(NodeConfig config) {
        return new Patience(
                Math.clamp(config.nodes().size() / NODES_PER_STEP, 1, MAX_FACTOR), Starvation::factorOfProcess);
    }

    long millis(Duration inSmallCluster) {
        return factor * inSmallCluster.toMillis();
    }

    /** Like {@link #millis}, for a wait on other voters, which may be as short of CPU as this one. */
    long millisForOthers(Duration inSmallCluster) {
        return Math.max(factor, starvation.getAsInt()) * inSmallCluster.toMillis();
    }

    boolean isStarved() {
        return starvation.getAsInt() > 1;
    }
}
