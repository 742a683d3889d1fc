package dev.windlass.engine.protocol;

import dev.windlass.api.Finish;
import dev.windlass.engine.EngineSettings;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The publication of one window that ran a loop, or of a run of empty ones.
 *
 * @param watermarkAt when a client's call or a new cluster's start closed them, or {@link #BY_WALL_CLOCK}
 * @param retryWaitMillis for how long before their close they waited for nothing but clients' retries
 * @param graceMillis the grace that held for them, unless a release before 0.4.0 published them
 */
public record Commit(
        long first,
        long last,
        long records,
        int supersteps,
        List<Total> totals,
        long watermarkAt,
        long closedAt,
        long publishedAt,
        long retryWaitMillis,
        @Nullable Long graceMillis) {
    public static final long BY_WALL_CLOCK = Long.MIN_VALUE;

    /** Returns when one of its windows was due to close, from which its lag counts. */
    public long dueAt(long window, EngineSettings settings) {
        if (watermarkAt != BY_WALL_CLOCK) {
            return watermarkAt;
        }
        long grace = graceMillis == null ? settings.grace().toMillis() : graceMillis;
        // Use no longer a grace than the windows really had, since the setting may have been raised after they closed.
        return settings.startOf(window + 1) + Math.min(grace, Math.max(0, closedAt - settings.startOf(last + 1)));
    }

    /** Returns the commit with totals that ask for the job to run in the next window, even without input. */
    public Commit waking() {
        List<Total> awake = Stream.concat(
                        totals.stream().filter(total -> !total.name().equals(Finish.WAKE.name())),
                        Stream.of(new Total(Finish.WAKE.name(), last + 1)))
                .toList();
        return new Commit(
                first,
                last,
                records,
                supersteps,
                awake,
                watermarkAt,
                closedAt,
                publishedAt,
                retryWaitMillis,
                graceMillis);
    }

    /** The published value of an aggregate. */
    public record Total(String name, long value) {}
}
