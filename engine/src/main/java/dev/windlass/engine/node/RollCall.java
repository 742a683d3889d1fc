package dev.windlass.engine.node;

import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out by pings which nodes are running, for a status without a coordinator. It waits for no answer, so only the
 * next status shows the result. It is for fibers.
 */
final class RollCall {
    /**
     * The most pings that all nodes together send if each calls the roll. More would keep the voters from electing a
     * coordinator.
     */
    private static final int MOST_PINGS = 10_000;

    private static final long APART_MILLIS = 1_000;
    private static final long STALE_MILLIS = 15_000;
    private static final Calls NEVER = new Calls(Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);

    private final NodeContext node;
    private long calledAt = NEVER.last();

    private final Map<Integer, Calls> calls = new HashMap<>();

    /** When a node was last pinged, and when before that. It has had time to answer the earlier ping. */
    private record Calls(long last, long before) {}

    RollCall(NodeContext node) {
        this.node = node;
    }

    List<NodeStatus> take() {
        long now = node.fibers().now();
        if (now - calledAt >= APART_MILLIS) {
            calledAt = now;
            node.lineup()
                    .nodes()
                    .filter(other -> other != node.id())
                    .boxed()
                    .sorted(Comparator.comparingLong(other -> callsOf(other).last()))
                    .limit(nodesPerCall())
                    .toList()
                    .forEach(other -> {
                        calls.put(other, new Calls(now, callsOf(other).last()));
                        node.rpc().ping(other);
                    });
        }
        return node.lineup()
                .nodes()
                .mapToObj(other -> new NodeStatus(other, NodeState.UNKNOWN, 0, detailOf(other, now)))
                .toList();
    }

    private int nodesPerCall() {
        return Math.ceilDiv(MOST_PINGS, node.lineup().count());
    }

    private Calls callsOf(int other) {
        return calls.getOrDefault(other, NEVER);
    }

    private String detailOf(int other, long now) {
        Calls made = callsOf(other);
        long calledBefore = made.last() < calledAt ? made.last() : made.before();
        if (other == node.id()
                || now - calledBefore
                        > STALE_MILLIS * Math.ceilDiv(node.lineup().count(), nodesPerCall())) {
            return "";
        }
        return (node.rpc().hasAnsweredPingSince(other, calledBefore) ? "answers node " : "does not answer node ")
                + node.id();
    }
}
