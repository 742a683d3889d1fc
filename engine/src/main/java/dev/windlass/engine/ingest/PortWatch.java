package dev.windlass.engine.ingest;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Network.PortState;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.wire.Rpc;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps trying the client port of the next node that is up. If only that port is cut off, its node goes on reporting,
 * and sees nothing of the requests that it delays.
 */
final class PortWatch {
    private static final long INTERVAL_MILLIS = 1_000;

    private final NodeContext node;
    private final Fibers fibers;
    private Report.@Nullable ClosedPort closed;

    PortWatch(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        fibers.spawn(this::watch);
    }

    Report.@Nullable ClosedPort closed() {
        return closed;
    }

    private void watch() {
        node.view()
                .changed()
                .await(() -> node.view().progress().clock() == ClockMode.WALL
                        && node.view().isInContact());
        while (true) {
            OptionalInt next = nextNode();
            closed = next.isPresent() ? check(next.getAsInt()) : null;
            fibers.sleep(INTERVAL_MILLIS);
        }
    }

    private OptionalInt nextNode() {
        int size = node.lineup().size();
        return IntStream.range(1, size)
                .map(step -> (node.id() + step) % size)
                .filter(other -> node.lineup().contains(other) && !node.view().isDown(other))
                .findFirst();
    }

    /**
     * Returns another node's client port if it is closed although the node answers pings. The port is tried again after
     * the ping, since the first try may have been lost in a failure that has just ended.
     */
    private Report.@Nullable ClosedPort check(int other) {
        if (tryPort(other, Rpc.PING_MILLIS) == PortState.ACCEPTS) {
            return null;
        }
        if (!answersPing(other)) {
            // Keep an earlier finding, so that a closed port does not seem newly closed after each missed ping.
            return closed != null && closed.node() == other ? closed : null;
        }
        PortState state = tryPort(other, INTERVAL_MILLIS / 2);
        return state == PortState.ACCEPTS ? null : new Report.ClosedPort(other, state == PortState.REFUSES);
    }

    private PortState tryPort(int other, long patienceMillis) {
        CompletableFuture<PortState> attempt = node.platform().network().tryClientPort(other);
        return fibers.awaitDone(attempt, patienceMillis) ? attempt.resultNow() : PortState.SILENT;
    }

    /**
     * Tells whether a node answers a ping. If not, either it is down, or only the connection between these two nodes is
     * broken.
     */
    private boolean answersPing(int other) {
        long askedAt = fibers.now();
        node.rpc().ping(other);
        fibers.sleep(Rpc.PING_MILLIS);
        return node.rpc().hasAnsweredPingSince(other, askedAt);
    }
}
