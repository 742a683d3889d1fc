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
 * Keeps trying the client port of the next node that is up. A node that is cut off only there goes on reporting, and sees nothing of the
 * requests that it delays.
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
            closed = next.isPresent() ? tryPort(next.getAsInt()) : null;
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

    private Report.@Nullable ClosedPort tryPort(int other) {
        CompletableFuture<PortState> attempt = node.platform().network().tryClientPort(other);
        PortState state = fibers.awaitDone(attempt, INTERVAL_MILLIS / 2) ? attempt.resultNow() : PortState.SILENT;
        return state != PortState.ACCEPTS && answersPing(other)
                ? new Report.ClosedPort(other, state == PortState.REFUSES)
                : null;
    }

    /** If it does not, either it is absent, or only the line between these two nodes is broken. */
    private boolean answersPing(int other) {
        long askedAt = fibers.now();
        node.rpc().ping(other);
        fibers.sleep(Rpc.PING_MILLIS);
        return node.rpc().hasAnsweredPingSince(other, askedAt);
    }
}
