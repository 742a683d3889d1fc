package dev.windlass.kafka.sink;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link KafkaSink} writes.
 *
 * @param kafka settings for Kafka's clients: at least {@code bootstrap.servers}
 * @param from the first window of a sink that has no stored progress, or null for the next to be published
 */
public record SinkSettings(
        Map<String, Object> kafka, String topic, @Nullable Long from) {
    String progressTopic() {
        return topic + "-progress";
    }

    String stepsToBeginAnew() {
        return "delete topic '%s', give the topic's readers the labels of the latest window, and start the sink with --from at the window after that"
                .formatted(progressTopic());
    }

    /** Leaves out Kafka's settings, which may hold a password. */
    @Override
    public String toString() {
        return "SinkSettings[topic=" + topic + "]";
    }
}
