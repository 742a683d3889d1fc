package dev.windlass.engine.coordinator;

import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Puts a node that has no work under load, before it is given any. A narrow link or a throttled disk is quick while it is
 * idle, so small probes would let such a node back in, again and again.
 */
final class LoadTrials {
    /**
     * The number of probes in a trial. Together they use up the burst that a rate limit allows, and each is too small
     * to block a slow link for long.
     */
    private static final int PROBES = 16;

    private static final int PROBE_BYTES = 64 << 10;

    /**
     * The most trials at once. Many nodes return together when a network partition ends, and their trials must not fill
     * the coordinator's own connection.
     */
    private static final int AT_ONCE = 2;

    private final NodeContext node;
    private final Scope scope;
    private final Permits running;

    LoadTrials(NodeContext node, Scope scope) {
        this.node = node;
        this.scope = scope;
        this.running = new Permits(node.fibers(), AT_ONCE);
    }

    /**
     * Starts a trial of {@code candidate} against a healthy node. The result is the candidate's time for a probe if it
     * fails, and empty if it passes. Cancelling the result ends the trial.
     */
    CompletableFuture<OptionalInt> start(int candidate, int healthy) {
        CompletableFuture<OptionalInt> outcome = new CompletableFuture<>();
        scope.spawn(() -> running.hold(() -> outcome.complete(compare(candidate, healthy, outcome))));
        return outcome;
    }

    /** A candidate fails once it has been far slower in more than half of the probes, so one pause decides nothing. */
    private OptionalInt compare(int candidate, int healthy, Future<?> outcome) {
        List<Integer> failures = new ArrayList<>();
        for (int probe = 0; probe < PROBES && !outcome.isCancelled(); probe++) {
            int millis = Probe.time(node, candidate, PROBE_BYTES);
            // Probe the healthy node only if the candidate's time could be a failure.
            if (Outliers.isFarSlower(millis, 0)
                    && Outliers.isFarSlower(millis, Probe.time(node, healthy, PROBE_BYTES))) {
                failures.add(millis);
            }
            if (failures.size() > PROBES / 2) {
                return OptionalInt.of(Outliers.lowerMedian(failures));
            }
        }
        return OptionalInt.empty();
    }
}
