package dev.windlass.kafka.source.log;

import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;

/** Tells when a consumer has lost a connection and made a new one. No record of a broker that has started again arrives before that. */
public final class Reconnections {
    private final Metric opened;
    private final Metric closed;

    private double knownOpened;

    /** The number of closed connections as of the last new connection. */
    private double knownClosed;

    public Reconnections(Consumer<?, ?> consumer) {
        opened = metricOf(consumer, "connection-creation-total");
        closed = metricOf(consumer, "connection-close-total");
    }

    /** Tells whether the consumer has lost a connection and made a new one since the last call. */
    public boolean happened() {
        double nowOpened = valueOf(opened);
        if (nowOpened == knownOpened) {
            return false;
        }
        double nowClosed = valueOf(closed);
        knownOpened = nowOpened;
        boolean hasLostOne = nowClosed > knownClosed;
        knownClosed = nowClosed;
        return hasLostOne;
    }

    private static Metric metricOf(Consumer<?, ?> consumer, String name) {
        return consumer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().group().equals("consumer-metrics")
                        && metric.getKey().name().equals(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElseThrow();
    }

    private static double valueOf(Metric metric) {
        return ((Number) metric.metricValue()).doubleValue();
    }
}
