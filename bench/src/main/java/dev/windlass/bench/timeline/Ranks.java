package dev.windlass.bench.timeline;

import java.util.stream.LongStream;

/** Percentiles by rank, without interpolation. */
final class Ranks {
    private Ranks() {}

    /** Returns the least value that at least {@code percent} percent of the values do not exceed. There must be at least one value. */
    static long percentile(LongStream values, int percent) {
        long[] sorted = values.sorted().toArray();
        return sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
