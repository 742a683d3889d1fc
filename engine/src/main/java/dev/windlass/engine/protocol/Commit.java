package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineSettings;
import java.util.List;

/**
 * The publication of one window with input, or of a run of empty ones.
 *
 * @param watermarkAt when a client's call or a new cluster's start closed them, or {@link #BY_WALL_CLOCK}
 * @param retryWaitMillis for how long before their close they waited for nothing but clients' retries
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
        long retryWaitMillis) {
    public static final long BY_WALL_CLOCK = Long.MIN_VALUE;

    /** Returns when one of its windows was due to close, from which its lag counts. */
    public long dueAt(long window, EngineSettings settings) {
        return watermarkAt == BY_WALL_CLOCK
                ? settings.startOf(window + 1) + settings.grace().toMillis()
                : watermarkAt;
    }

    /** The published value of an aggregate. */
    public record Total(String name, long value) {}
}
