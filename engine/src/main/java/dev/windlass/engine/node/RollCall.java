package dev.windlass.engine.node;

import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;

/** Tells which nodes run, for a status without a coordinator. It waits for nobody, so only a status that is asked for again shows that. It is for fibers. */
final class RollCall {
    /** The voters of a larger cluster would be kept from electing a coordinator. */
    private static final int MOST_NODES = 100;

    private static final long APART_MILLIS = 1_000;
    private static final long STALE_MILLIS = 15_000;

    private final NodeContext node;
    private long calledAt = Long.MIN_VALUE / 2;

    /** When the call before the last was made, which nodes have had time to answer. */
    private long calledBefore = calledAt;

    RollCall(NodeContext node) {
        this.node = node;
    }

    List<NodeStatus> take() {
        long now = node.fibers().now();
        if (now - calledAt >= APART_MILLIS && node.lineup().count() <= MOST_NODES) {
            calledBefore = calledAt;
            calledAt = now;
            node.lineup().nodes().filter(other -> other != node.id()).forEach(node.rpc()::ping);
        }
        return node.lineup()
                .nodes()
                .mapToObj(other -> new NodeStatus(other, NodeState.UNKNOWN, 0, detailOf(other, now)))
                .toList();
    }

    private String detailOf(int other, long now) {
        if (other == node.id() || now - calledBefore > STALE_MILLIS) {
            return "";
        }
        return (node.rpc().hasAnsweredPingSince(other, calledBefore) ? "answers node " : "does not answer node ")
                + node.id();
    }
}
