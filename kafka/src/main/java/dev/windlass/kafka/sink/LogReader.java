package dev.windlass.kafka.sink;

import dev.windlass.kafka.Clients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads back what sinks have written. */
final class LogReader implements AutoCloseable {
    private static final int FIRST_OFFSETS_SEARCHED = 100;

    private final Consumer<byte[], byte[]> consumer;

    LogReader(Map<String, Object> kafka, IsolationLevel isolation) {
        consumer = Clients.loneConsumer(kafka, "-progress", isolation);
    }

    long start(TopicPartition partition) {
        return Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition), Outlet.PATIENCE).get(partition));
    }

    /**
     * Returns the offset at which a partition ends for this reader. With read-committed isolation, that is before
     * any open transaction.
     */
    long end(TopicPartition partition) {
        return Objects.requireNonNull(
                consumer.endOffsets(List.of(partition), Outlet.PATIENCE).get(partition));
    }

    /**
     * Searches backwards between two offsets, and returns the first non-empty result that the function gives for a
     * record.
     */
    <T> Optional<T> last(
            TopicPartition partition,
            long first,
            long end,
            Function<ConsumerRecord<byte[], byte[]>, Optional<T>> reading) {
        consumer.assign(List.of(partition));
        long start = Math.max(first, start(partition));
        Optional<T> last = Optional.empty();
        for (long until = end, length = FIRST_OFFSETS_SEARCHED;
                last.isEmpty() && until > start;
                until -= length, length *= 10) {
            consumer.seek(partition, Math.max(start, until - length));
            while (consumer.position(partition, Outlet.PATIENCE) < until) {
                var records = consumer.poll(Outlet.PATIENCE);
                if (records.nextOffsets().isEmpty()) {
                    throw new TimeoutException("Cannot read topic '" + partition.topic() + "' to its end");
                }
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    Optional<T> read = record.offset() < until ? reading.apply(record) : Optional.empty();
                    last = read.isPresent() ? read : last;
                }
            }
        }
        return last;
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
