package dev.windlass.kafka.sink;

import dev.windlass.kafka.sink.Ends.End;
import dev.windlass.kafka.sink.Failures.Halt;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Holds a sink's progress against the topic itself. The two lie on different partitions, and Kafka can lose the end of either. */
record ChangesTopic(SinkSettings settings, int partitionCount) {
    /** Returns where a sink begins that takes the topic as it is. */
    Ends present() {
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_UNCOMMITTED)) {
            return new Ends(
                    Ends.NO_WINDOW,
                    partitions().map(partition -> reader.end(partition) - 1).toList());
        }
    }

    void requireToEndAt(Ends ends) {
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_UNCOMMITTED)) {
            partitions()
                    .filter(partition -> hasLostItsEnd(reader, partition, ends))
                    .findFirst()
                    .ifPresent(partition -> {
                        throw new Halt(
                                "Kafka has lost window %d, and perhaps earlier ones, from partition %d of topic '%s'. To go on, %s"
                                        .formatted(
                                                ends.window(),
                                                partition.partition(),
                                                settings.topic(),
                                                settings.stepsToBeginAnew()));
                    });
        }
        lastEndAfter(ends).ifPresent(end -> {
            throw new Halt(
                    "Kafka has lost the sink's latest progress: topic '%s' has windows up to %d. Delete topic '%s', and start the sink with --from %d"
                            .formatted(settings.topic(), end.window(), settings.progressTopic(), end.window() + 1));
        });
    }

    Optional<End> lastEndAfter(Ends ends) {
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_COMMITTED)) {
            return partitions()
                    .flatMap(
                            partition -> reader
                                    .last(partition, ends.after(partition.partition()), reader.end(partition), End::in)
                                    .stream())
                    .max(Comparator.comparingLong(End::window));
        }
    }

    /** What retention has taken was there for the readers. */
    private static boolean hasLostItsEnd(LogReader reader, TopicPartition partition, Ends ends) {
        long after = ends.after(partition.partition());
        return ends.window() != Ends.NO_WINDOW
                && reader.start(partition) < after
                && (reader.end(partition) < after
                        || reader.last(partition, after - 1, after, End::in)
                                .filter(end -> end.window() == ends.window())
                                .isEmpty());
    }

    private Stream<TopicPartition> partitions() {
        return IntStream.range(0, partitionCount).mapToObj(number -> new TopicPartition(settings.topic(), number));
    }
}
