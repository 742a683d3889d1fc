package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.PUBLIC;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells a supervisor whether to leave this process running. Waiting for other nodes, restoring and a full disk are no reasons for a
 * restart, and a node that has failed ends by itself. That leaves an engine that hangs.
 */
final class Liveness {
    /**
     * How long the engine may fail to run a task before it counts as hung. It is far longer than any pause or lack
     * of CPU that a node has come back from.
     */
    static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    private final Supplier<CompletableFuture<?>> takeTurn;
    private final LongSupplier nanoClock;
    private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);
    private long askedNanos;

    Liveness(Backend backend) {
        this(() -> takeTurn(backend), System::nanoTime);
    }

    Liveness(Supplier<CompletableFuture<?>> takeTurn, LongSupplier nanoClock) {
        this.takeTurn = takeTurn;
        this.nanoClock = nanoClock;
    }

    List<Route> routes(Lanes lanes) {
        return List.of(get("/live", PUBLIC, lanes.lifeSigns(), this::answer));
    }

    /**
     * Tells whether the engine still runs tasks. It never waits: each call checks on a small task that an earlier
     * call gave the engine.
     */
    synchronized boolean isLive() {
        if (turn.isDone()) {
            turn = takeTurn.get();
            askedNanos = nanoClock.getAsLong();
        }
        return nanoClock.getAsLong() - askedNanos < LONGEST_WAIT.toNanos();
    }

    private static CompletableFuture<?> takeTurn(Backend backend) {
        try {
            return backend.engine().takeTurn();
        } catch (EngineException starting) {
            return CompletableFuture.completedFuture(null);
        }
    }

    private void answer(Call call, Reply reply) {
        if (!isLive()) {
            throw new Problem(503, "This node hangs, and should be restarted");
        }
        reply.json(Map.of());
    }
}
