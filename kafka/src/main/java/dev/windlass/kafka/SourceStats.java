package dev.windlass.kafka;

import dev.windlass.kafka.source.KafkaSource;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * What a {@link KafkaSource} has done since it started, and how it is doing.
 *
 * @param records how many were {@value #ACCEPTED}, and how many got a dead letter for each reason.
 * @param losses how often the source has found that Kafka lost records
 * @param partitions how many the group has assigned to this source
 * @param sinceLastRound the time since the source last got through a round of looking at the cluster, fetching and committing
 */
public record SourceStats(
        Map<String, Long> records, long losses, int partitions, Set<Dependency> waitingFor, Duration sinceLastRound) {
    public static final String ACCEPTED = "accepted";

    /** What a source may have to wait for. */
    public enum Dependency {
        CLUSTER,
        KAFKA
    }

    public long accepted() {
        return records.getOrDefault(ACCEPTED, 0L);
    }

    public long deadLetters() {
        return records.values().stream().mapToLong(Long::longValue).sum() - accepted();
    }
}
