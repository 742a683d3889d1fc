package dev.windlass.bench.run;

import dev.windlass.bench.load.LiveSender.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The figures of some batches. Each counts once for every link in it. */
public final class Freshness {
    private final Histogram readableMicros = new Histogram(3);
    private final Histogram acknowledgedMicros = new Histogram(3);
    private int batches;
    private long links;
    private long lateLinks;

    /** {@code shownNanos} says when a lookup first showed each window. */
    static Freshness of(List<Outcome> outcomes, Map<Long, Long> shownNanos) {
        Freshness freshness = new Freshness();
        for (Outcome outcome : outcomes) {
            long shown = shownNanos.getOrDefault(outcome.window().number(), outcome.answeredNanos());
            freshness.add(
                    outcome.accepted(), outcome.late().size(), outcome.dueNanos(), outcome.answeredNanos(), shown);
        }
        return freshness;
    }

    public static String header(String name) {
        return "%-10s %12s %7s %7s %12s %10s %10s"
                .formatted(name, "readable p99", "p50", "max", "ack p99", "retried", "late");
    }

    /** Adds a batch. */
    public void add(int accepted, int late, long dueNanos, long answeredNanos, long shownNanos) {
        readableMicros.recordValueWithCount(micros(shownNanos - answeredNanos), accepted);
        acknowledgedMicros.recordValueWithCount(micros(answeredNanos - dueNanos), accepted + late);
        batches++;
        links += accepted + late;
        lateLinks += late;
    }

    public String row(String name, long retries) {
        return String.format(
                Locale.ROOT,
                "%-10s %10.2f s %5.2f s %5.2f s %10.3f s %9.2f%% %9.3f%%",
                name,
                readableMicros.getValueAtPercentile(99) / 1e6,
                readableMicros.getValueAtPercentile(50) / 1e6,
                readableMicros.getMaxValue() / 1e6,
                acknowledgedMicros.getValueAtPercentile(99) / 1e6,
                100.0 * retries / Math.max(1, batches + retries),
                100.0 * lateLinks / Math.max(1, links));
    }

    private static long micros(long nanos) {
        return Math.max(0, nanos) / 1000;
    }
}
