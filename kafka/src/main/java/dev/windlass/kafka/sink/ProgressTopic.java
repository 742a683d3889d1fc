package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.Clients;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the compacted topic in which sinks keep their progress and their {@link Claim}. */
record ProgressTopic(SinkSettings settings, Admin admin) {
    private static final int FIRST_OFFSETS_SEARCHED = 100;

    /** Returns a key's latest value. Compaction leaves a week of records alone, so the search starts at the end. */
    Optional<String> last(String key, IsolationLevel isolation) throws InterruptedException, ExecutionException {
        TopicPartition partition = new TopicPartition(settings.progressTopic(), 0);
        byte[] wanted = key.getBytes(UTF_8);
        // A consumer's own end would stop short of a transaction whose marker is still on its way.
        long end = admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
        Consumer<byte[], byte[]> consumer = Clients.loneConsumer(settings.kafka(), "-progress", isolation);
        try {
            consumer.assign(List.of(partition));
            long start = Objects.requireNonNull(consumer.beginningOffsets(List.of(partition), Outlet.PATIENCE)
                    .get(partition));
            Optional<String> last = Optional.empty();
            for (long from = end, length = FIRST_OFFSETS_SEARCHED; last.isEmpty() && from > start; length *= 10) {
                from = Math.max(start, end - length);
                consumer.seek(partition, from);
                while (consumer.position(partition, Outlet.PATIENCE) < end) {
                    var records = consumer.poll(Outlet.PATIENCE);
                    if (records.nextOffsets().isEmpty()) {
                        throw new TimeoutException("Cannot read topic '" + partition.topic() + "' to its end");
                    }
                    for (ConsumerRecord<byte[], byte[]> record : records) {
                        if (Arrays.equals(record.key(), wanted)) {
                            last = Optional.ofNullable(record.value()).map(text -> new String(text, UTF_8));
                        }
                    }
                }
            }
            return last;
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
