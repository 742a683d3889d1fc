package dev.windlass.bench.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The times that calls took, to three digits. Thread-safe. */
public final class Latencies {

    private final Histogram micros = new Histogram(3);

    public synchronized void recordSince(long startNanos) {
        long elapsed = Math.max(0, System.nanoTime() - startNanos) / 1000;
        micros.recordValue(elapsed);
    }

    public synchronized long count() {
        return micros.getTotalCount();
    }

    @Override
    public synchronized String toString() {
        return String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms, max %.1f ms",
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
