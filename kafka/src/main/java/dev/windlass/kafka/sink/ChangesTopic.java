package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.sink.Ends.End;
import dev.windlass.kafka.sink.Failures.Halt;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks a sink's stored progress against the records in the topic of changes. The two lie on different partitions,
 * and Kafka can lose the end of either.
 */
record ChangesTopic(SinkSettings settings, int partitionCount) {
    /** Returns the present ends of the topic's partitions, for a sink that begins after whatever the topic holds. */
    Ends present() {
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_UNCOMMITTED)) {
            return new Ends(
                    Ends.NO_WINDOW,
                    partitions().map(partition -> reader.end(partition) - 1).toList());
        }
    }

    void requireToEndAt(Ends ends) {
        Ends present = present();
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_COMMITTED)) {
            requireNoLoss(ends.window(), partition -> hasLostItsEnd(reader, partition, ends, present));
            lastEndAfter(ends).ifPresent(last -> {
                // Check that this window was not lost in part. A partition that was added later need not have it.
                requireNoLoss(
                        last.window(),
                        partition -> partition.partition() < ends.offsets().size()
                                && reader.start(partition) <= ends.after(partition.partition())
                                && !lastEndIn(reader, partition, ends, present).equals(Optional.of(last)));
                throw new Halt(
                        "Kafka has lost the sink's latest progress: topic '%s' has windows up to %d. Delete topic '%s', and start the sink with --from %d"
                                .formatted(
                                        settings.topic(), last.window(), settings.progressTopic(), last.window() + 1));
            });
        }
    }

    /**
     * Returns the last end-of-window record after the given offsets, if any. It waits for any open transaction,
     * which may yet commit one.
     */
    Optional<End> lastEndAfter(Ends ends) {
        Ends present = present();
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_COMMITTED)) {
            return partitions()
                    .flatMap(partition -> lastEndIn(reader, partition, ends, present).stream())
                    .max(Comparator.comparingLong(End::window));
        }
    }

    /** Returns the last change in each partition, where that belongs to the given window. */
    Set<String> lastChangesOf(long window) {
        Ends present = present();
        try (LogReader reader = new LogReader(settings.kafka(), IsolationLevel.READ_COMMITTED)) {
            return partitions()
                    .flatMap(partition ->
                            reader
                                    .last(partition, 0, present.after(partition.partition()), ChangesTopic::changeIn)
                                    .stream())
                    .filter(change -> Changes.isOf(window, change))
                    .collect(Collectors.toSet());
        }
    }

    private static Optional<String> changeIn(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null || record.value() == null
                ? Optional.empty()
                : Optional.of(new String(record.value(), UTF_8));
    }

    private static Optional<End> lastEndIn(LogReader reader, TopicPartition partition, Ends from, Ends until) {
        return reader.last(partition, from.after(partition.partition()), until.after(partition.partition()), End::in);
    }

    private void requireNoLoss(long window, Predicate<TopicPartition> lacksIt) {
        partitions().filter(lacksIt).findFirst().ifPresent(partition -> {
            throw new Halt(
                    "Kafka has lost window %d, and perhaps earlier ones, from partition %d of topic '%s'. To go on, %s"
                            .formatted(window, partition.partition(), settings.topic(), settings.stepsToBeginAnew()));
        });
    }

    /**
     * Tells whether Kafka has lost the record that ends the sink's last window in a partition. Deletion by
     * retention is no loss, since readers had their chance to see the record.
     */
    private static boolean hasLostItsEnd(LogReader reader, TopicPartition partition, Ends ends, Ends present) {
        long after = ends.after(partition.partition());
        return ends.window() != Ends.NO_WINDOW
                && reader.start(partition) < after
                && (present.after(partition.partition()) < after
                        || reader.last(partition, after - 1, after, End::in)
                                .filter(end -> end.window() == ends.window())
                                .isEmpty());
    }

    Stream<TopicPartition> partitions() {
        return IntStream.range(0, partitionCount).mapToObj(number -> new TopicPartition(settings.topic(), number));
    }
}
