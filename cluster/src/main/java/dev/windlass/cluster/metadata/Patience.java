package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import java.time.Duration;

/**
 * How much longer than a small cluster this one bears with a silent or slow leader. An election makes every node
 * connect again, and moves a state that grows with the cluster, so a large one gains less from a hasty election.
 */
record Patience(int factor) {
    private static final int NODES_PER_STEP = 50;
    private static final int MAX_FACTOR = 3;

    static Patience of(NodeConfig config) {
        return new Patience(Math.clamp(config.nodes().size() / NODES_PER_STEP, 1, MAX_FACTOR));
    }

    long millis(Duration inSmallCluster) {
        return factor * inSmallCluster.toMillis();
    }
}
