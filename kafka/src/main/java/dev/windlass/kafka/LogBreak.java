package dev.windlass.kafka;

import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Why a partition's log does not go on from the place that it was read to. */
sealed interface LogBreak {
    /** The broker lost the end of its log. Whatever lies after {@code divergence} now is new. */
    record Truncated(Position divergence) implements LogBreak {}

    /** To go on from any place could skip records, so an operator must choose one. */
    record Unbridgeable(String explanation) implements LogBreak {}

    /** Finds out why Kafka refused to read a partition from an offset. */
    static LogBreak of(
            OffsetOutOfRangeException refusal,
            TopicPartition partition,
            long offset,
            Consumer<?, ?> consumer,
            Commits commits) {
        if (refusal instanceof LogTruncationException truncation
                && truncation.divergentOffsets().containsKey(partition)) {
            return new Truncated(Position.of(truncation.divergentOffsets().get(partition)));
        }
        String name = partition.topic() + "/" + partition.partition();
        String scope = partition.topic() + ":" + partition.partition();
        long start = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        if (offset < start) {
            return new Unbridgeable(
                    "Kafka deleted offsets %d to %d of %s before they were delivered. To go on without them: %s"
                            .formatted(offset, start - 1, name, commits.resetCommand(scope, "--to-offset " + start)));
        }
        long end =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        return new Unbridgeable(
                "The log of %s was read to offset %d, but was then cut back and now ends at %d. Kafka cannot tell which of its records are new. To read them: %s"
                        .formatted(
                                name, offset, end, commits.resetCommand(scope, "--to-datetime TIME_BEFORE_THE_CUT")));
    }
}
