package dev.windlass.bench.load;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** The times that calls took, to three digits. Thread-safe. */
public final class Latencies {

    private static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);

    /** A lock-free histogram, since threads that waited for a lock would be late for their next replies. */
    private final Histogram micros = new AtomicHistogram(LONGEST_MICROS, 3);

    public void recordSince(long startNanos) {
        micros.recordValue(Math.clamp((System.nanoTime() - startNanos) / 1000, 0, LONGEST_MICROS));
    }

    public long count() {
        return micros.getTotalCount();
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms, max %.1f ms",
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
