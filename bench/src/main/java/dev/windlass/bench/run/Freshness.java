package dev.windlass.bench.run;

import dev.windlass.bench.load.LiveSender.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The figures of some batches. Each counts once for every link in it. */
final class Freshness {
    static final String HEADER = String.format(
            Locale.ROOT,
            "%-10s %12s %7s %7s %12s %10s %10s",
            "faults",
            "readable p99",
            "p50",
            "max",
            "ack p99",
            "retried",
            "late");

    private final Histogram readableMicros = new Histogram(3);
    private final Histogram acknowledgedMicros = new Histogram(3);
    private final int batches;
    private long links;
    private long late;

    /** {@code shownNanos} says when a lookup first showed each window. */
    Freshness(List<Outcome> outcomes, Map<Long, Long> shownNanos) {
        batches = outcomes.size();
        for (Outcome outcome : outcomes) {
            long shown = shownNanos.getOrDefault(outcome.window().number(), outcome.answeredNanos());
            int size = outcome.accepted() + outcome.late().size();
            readableMicros.recordValueWithCount(micros(shown - outcome.answeredNanos()), outcome.accepted());
            acknowledgedMicros.recordValueWithCount(micros(outcome.answeredNanos() - outcome.dueNanos()), size);
            links += size;
            late += outcome.late().size();
        }
    }

    String row(String name, long retries) {
        return String.format(
                Locale.ROOT,
                "%-10s %10.2f s %5.2f s %5.2f s %10.3f s %9.2f%% %9.3f%%",
                name,
                readableMicros.getValueAtPercentile(99) / 1e6,
                readableMicros.getValueAtPercentile(50) / 1e6,
                readableMicros.getMaxValue() / 1e6,
                acknowledgedMicros.getValueAtPercentile(99) / 1e6,
                100.0 * retries / Math.max(1, batches + retries),
                100.0 * late / Math.max(1, links));
    }

    private static long micros(long nanos) {
        return Math.max(0, nanos) / 1000;
    }
}
