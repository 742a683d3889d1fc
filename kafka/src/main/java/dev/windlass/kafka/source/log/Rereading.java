package dev.windlass.kafka.source.log;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads records of one partition apart from the group's reading, through a consumer of its own. */
public final class Rereading implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);

    public interface Reader {
        void read(List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException;
    }

    private final Consumer<byte[], byte[]> consumer;
    private final TopicPartition partition;

    public Rereading(SourceSettings settings, TopicPartition partition) {
        this(
                Clients.loneConsumer(
                        settings.kafka(), "-again-" + partition.partition(), IsolationLevel.READ_COMMITTED),
                partition);
    }

    /** Reads with a borrowed consumer, which the caller must close. */
    public Rereading(Consumer<byte[], byte[]> consumer, TopicPartition partition) {
        this.consumer = consumer;
        this.partition = partition;
        consumer.assign(List.of(partition));
    }

    public long logStart() {
        return Objects.requireNonNull(consumer.beginningOffsets(List.of(partition), Clients.ANSWER_PATIENCE)
                .get(partition));
    }

    public long logEnd() {
        return Objects.requireNonNull(
                consumer.endOffsets(List.of(partition), Clients.ANSWER_PATIENCE).get(partition));
    }

    /** Passes the records between two offsets to {@code reader}, some at a time. */
    public void read(long from, long until, Reader reader) throws InterruptedException {
        readWhile(() -> true, from, until, reader);
    }

    /** Returns the first few records between two offsets, or none if the log has none there. */
    public List<ConsumerRecord<byte[], byte[]>> head(long from, long until) throws InterruptedException {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        readWhile(records::isEmpty, from, Math.min(until, logEnd()), records::addAll);
        return records;
    }

    /** Returns what the log has left of the records from an offset up to a place, in that place's epoch. */
    public List<ConsumerRecord<byte[], byte[]>> between(long from, Position end) throws InterruptedException {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        read(Math.max(from, logStart()), Math.min(end.offset(), logEnd()), records::addAll);
        records.removeIf(record -> Position.after(record).epoch() != end.epoch());
        return records;
    }

    public void readWhile(BooleanSupplier wantsMore, long from, long until, Reader reader) throws InterruptedException {
        consumer.seek(partition, from);
        long fetchedAtNanos = System.nanoTime();
        try {
            while (wantsMore.getAsBoolean() && consumer.position(partition) < until) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
                reader.read(records.records(partition).stream()
                        .filter(record -> record.offset() < until)
                        .toList());
                if (!records.nextOffsets().isEmpty()) {
                    fetchedAtNanos = System.nanoTime();
                } else if (System.nanoTime() - fetchedAtNanos > Clients.ANSWER_PATIENCE.toNanos()) {
                    throw new TimeoutException("Cannot read earlier records of " + partition + " again");
                }
            }
        } catch (InvalidOffsetException e) {
            throw new LeaderNotAvailableException("The log of " + partition + " is changing", e);
        }
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
