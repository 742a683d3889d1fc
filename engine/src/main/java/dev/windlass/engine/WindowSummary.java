package dev.windlass.engine;

/**
 * The facts about one published window. Times are milliseconds since 1970, by the cluster's clock.
 *
 * @param records how many records were accepted into it, repeats included
 * @param supersteps of its longest pass, if it was run in several
 * @param dueAt when it was due to close: its end plus the grace, or the watermark call
 * @param retryWaitMillis how much of the time from then to its close it waited for nothing but clients' retries
 */
public record WindowSummary(
        long window,
        long start,
        long end,
        long records,
        int supersteps,
        long dueAt,
        long closedAt,
        long publishedAt,
        long retryWaitMillis) {}
