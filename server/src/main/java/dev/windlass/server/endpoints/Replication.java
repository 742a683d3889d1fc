package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.PUBLIC;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Tells an orchestrator that the restart of this node is over, so that it may take the next one down. */
final class Replication {
    private final Supplier<CompletableFuture<Boolean>> askIfFull;
    private final LongSupplier nanoClock;
    private CompletableFuture<Boolean> wasFull = CompletableFuture.completedFuture(false);
    private long askedNanos;

    Replication(Backend backend) {
        this(
                () -> CompletableFuture.supplyAsync(
                                () -> backend.status().fullyReplicated(), Thread::startVirtualThread)
                        .exceptionally(_ -> false),
                System::nanoTime);
    }

    Replication(Supplier<CompletableFuture<Boolean>> askIfFull, LongSupplier nanoClock) {
        this.askIfFull = askIfFull;
        this.nanoClock = nanoClock;
        this.askedNanos = nanoClock.getAsLong() - Health.MAX_AGE.toNanos();
    }

    List<Route> routes(Lanes lanes) {
        return List.of(get("/replicated", PUBLIC, lanes.probes(), this::answer));
    }

    /**
     * Tells whether the cluster has been fully replicated since this node started. It then stays true, or one
     * node's restart would make all others look unready. It never waits, but reads the answer to an earlier call's
     * question.
     */
    synchronized boolean hasBeenFull() {
        if (!wasFull.getNow(true) && nanoClock.getAsLong() - askedNanos >= Health.MAX_AGE.toNanos()) {
            wasFull = askIfFull.get();
            askedNanos = nanoClock.getAsLong();
        }
        return wasFull.getNow(false);
    }

    private void answer(Call call, Reply reply) {
        if (!hasBeenFull()) {
            throw new Problem(503, "The cluster has not been fully replicated since this node started");
        }
        reply.json(Map.of());
    }
}
