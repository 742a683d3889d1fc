package dev.windlass.bench.load;

import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The times that calls took, to three digits. Thread-safe. */
public final class Latencies {
    private static final long TICK_NANOS = 50_000_000;

    private final Histogram micros = new Histogram(3);
    private final Histogram lapMicros = new Histogram(3);
    private final NavigableMap<Long, Long> longestMicrosByStartTick = new TreeMap<>();

    public synchronized void recordSince(long startNanos) {
        long elapsed = Math.max(0, System.nanoTime() - startNanos) / 1000;
        micros.recordValue(elapsed);
        lapMicros.recordValue(elapsed);
        longestMicrosByStartTick.merge(startNanos / TICK_NANOS, elapsed, Math::max);
    }

    /** Returns the longest of the calls that began between two moments, which are rounded to 50 ms, or 0 if none did. */
    public synchronized double longestSeconds(long fromNanos, long untilNanos) {
        return longestMicrosByStartTick.subMap(fromNanos / TICK_NANOS, untilNanos / TICK_NANOS).values().stream()
                        .reduce(0L, Math::max)
                / 1e6;
    }

    /** Describes the calls that have ended since the previous lap. */
    public synchronized String lap() {
        String lap = describe(lapMicros);
        lapMicros.reset();
        return lap;
    }

    public synchronized long count() {
        return micros.getTotalCount();
    }

    @Override
    public synchronized String toString() {
        return describe(micros);
    }

    private static String describe(Histogram micros) {
        return String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms, max %.1f ms",
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
