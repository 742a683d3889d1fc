package dev.windlass.bench.run;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The figures of some batches. Each counts once for every link in it. */
public final class Freshness {
    private final Histogram readableMicros = new Histogram(3);
    private final Histogram acknowledgedMicros = new Histogram(3);
    private int batches;

    public static String header(String name) {
        return "%-10s %12s %7s %7s %12s %10s".formatted(name, "readable p99", "p50", "max", "ack p99", "retried");
    }

    /** Adds a batch. */
    public void add(int links, long dueNanos, long answeredNanos, long shownNanos) {
        readableMicros.recordValueWithCount(micros(shownNanos - answeredNanos), links);
        acknowledgedMicros.recordValueWithCount(micros(answeredNanos - dueNanos), links);
        batches++;
    }

    public String row(String name, long retries) {
        return String.format(
                Locale.ROOT,
                "%-10s %10.2f s %5.2f s %5.2f s %10.3f s %9.2f%%",
                name,
                readableMicros.getValueAtPercentile(99) / 1e6,
                readableMicros.getValueAtPercentile(50) / 1e6,
                readableMicros.getMaxValue() / 1e6,
                acknowledgedMicros.getValueAtPercentile(99) / 1e6,
                100.0 * retries / Math.max(1, batches + retries));
    }

    private static long micros(long nanos) {
        return Math.max(0, nanos) / 1000;
    }
}
