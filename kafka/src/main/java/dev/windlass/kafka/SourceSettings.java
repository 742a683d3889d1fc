package dev.windlass.kafka;

import dev.windlass.kafka.source.KafkaSource;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * What a {@link KafkaSource} reads, and how long it lets a window wait.
 *
 * @param kafka settings for Kafka's clients: at least {@code bootstrap.servers}
 * @param start where a group that has no offsets starts: the earliest record, the end, or a timestamp
 * @param grace how far out of order the links of one partition may be
 * @param idleAfter how long a partition must have had nothing to read before it holds no window open
 * @param maxHold how long a window waits for a lagging partition once another has passed it
 * @param live whether a partition with nothing to read has reached the present, so that windows close without links
 * @param believesOffsets whether an operator vouches that no earlier release has sent records behind the offsets that a tool has set
 */
public record SourceSettings(
        Map<String, Object> kafka,
        String topic,
        String group,
        String deadLetterTopic,
        OffsetSpec start,
        Duration grace,
        Duration idleAfter,
        Duration maxHold,
        boolean live,
        Late late,
        boolean believesOffsets) {

    /** What becomes of a late link. */
    public enum Late {
        REJECT,
        /** It is accepted into the first open window, unless its own had closed before the group began. */
        RESTAMP,
        /** The same for every link, if the group is new. */
        RESTAMP_ALL
    }

    public SourceSettings {
        if (topic.equals(deadLetterTopic)) {
            throw new IllegalArgumentException("The dead-letter topic must not be the topic that is read");
        }
    }

    public boolean restamps() {
        return late != Late.REJECT;
    }

    /** Leaves out Kafka's settings, which may hold a password. */
    @Override
    public String toString() {
        return "SourceSettings[topic=" + topic + ", group=" + group + "]";
    }

    /**
     * Returns by how much the idle time exceeds the grace, or zero. On a live topic, a window waits for the longer
     * of the two.
     */
    public Duration idleBeyondGrace() {
        return idleAfter.compareTo(grace) > 0 ? idleAfter.minus(grace) : Duration.ZERO;
    }
}
