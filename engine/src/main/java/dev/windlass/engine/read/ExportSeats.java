package dev.windlass.engine.read;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the exports that run in the whole cluster. Each asks every node, so a limit on each node alone would grow with the
 * cluster. The coordinator's node keeps the count, as leases that a successor learns again as they are renewed.
 */
public final class ExportSeats {
    public static final int SEATS = 40;

    private static final long RENEWAL_MILLIS = 2_000;
    private static final long LEASE_MILLIS = 3 * RENEWAL_MILLIS;

    private final NodeContext node;
    private final Signal left;
    private final Map<Long, Long> expiries = new HashMap<>();

    /**
     * Asks for, or renews, an export's permission to run. One that is already {@code running} keeps it, however many
     * there are.
     */
    public record TakeSeat(long export, boolean running) implements Request<Request.Done> {}

    public record LeaveSeat(long export) implements Request<Request.Done> {}

    public ExportSeats(NodeContext node) {
        this.node = node;
        this.left = new Signal(node.fibers());
        node.rpc().serve(TakeSeat.class, this::give);
        node.rpc().serveAtOnce(LeaveSeat.class, request -> {
            expiries.remove(request.export());
            left.raise();
            return new Request.Done();
        });
    }

    /**
     * Waits a little for permission to run an export, or throws. Any thread may give it back, by running what this
     * returns.
     */
    public Runnable take() {
        long export = node.platform().scheduler().random().nextLong();
        node.router().callCoordinator(new TakeSeat(export, false));
        CompletableFuture<Void> ended = new CompletableFuture<>();
        node.fibers().spawn(() -> {
            while (!node.fibers().awaitDone(ended, RENEWAL_MILLIS)) {
                tellCoordinator(new TakeSeat(export, true));
            }
            tellCoordinator(new LeaveSeat(export));
        });
        return () -> ended.complete(null);
    }

    private <N extends Record & Message> void tellCoordinator(N notice) {
        if (node.view().isInContact()) {
            node.rpc().tell(node.view().coordinator(), notice);
        }
    }

    private Request.Done give(TakeSeat request) {
        expiries.values().removeIf(expiry -> expiry <= node.fibers().now());
        if (!request.running()
                && !left.await(
                        () -> expiries.size() < SEATS || expiries.containsKey(request.export()),
                        MemoryAccount.WAIT_MILLIS)) {
            throw new EngineException(
                    EngineException.Reason.OVERLOADED,
                    "The cluster is already running its limit of " + SEATS + " exports");
        }
        expiries.put(request.export(), node.fibers().now() + LEASE_MILLIS);
        return new Request.Done();
    }
}
