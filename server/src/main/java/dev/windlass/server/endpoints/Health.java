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
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Tells a load balancer whether to send calls to this node. Anybody may ask, so the reply gives no reason. */
final class Health {
    /** How long an answer is reused, so that callers without a token cannot decide how often the voters are asked. */
    static final Duration MAX_AGE = Duration.ofSeconds(1);

    private final BooleanSupplier isSlow;
    private final BooleanSupplier probe;
    private final LongSupplier nanoClock;
    private boolean serves;
    private long probedNanos;

    Health(Backend backend) {
        this(() -> backend.node().known().isSlow(backend.node().id()), () -> isServing(backend), System::nanoTime);
    }

    Health(BooleanSupplier isSlow, BooleanSupplier probe, LongSupplier nanoClock) {
        this.isSlow = isSlow;
        this.probe = probe;
        this.nanoClock = nanoClock;
        this.probedNanos = nanoClock.getAsLong() - MAX_AGE.toNanos();
    }

    List<Route> routes(Lanes lanes) {
        return List.of(get("/health", PUBLIC, lanes.probes(), this::answer));
    }

    void answer(Call call, Reply reply) {
        // Check first whether this node is slow. It then already knows the answer, and would take long to ask the
        // voters.
        if (isSlow.getAsBoolean() || !serves()) {
            throw new Problem(503, "This node does not serve now");
        }
        reply.json(Map.of());
    }

    synchronized boolean serves() {
        if (nanoClock.getAsLong() - probedNanos >= MAX_AGE.toNanos()) {
            serves = probe.getAsBoolean();
            probedNanos = nanoClock.getAsLong();
        }
        return serves;
    }

    private static boolean isServing(Backend backend) {
        try {
            return backend.engine().isServing();
        } catch (EngineException starting) {
            return false;
        }
    }
}
