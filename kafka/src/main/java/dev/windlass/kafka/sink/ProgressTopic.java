package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Reads the compacted topic in which sinks keep their progress and their {@link Claim}. */
record ProgressTopic(SinkSettings settings, Admin admin) {
    /** Returns the latest value under any of some keys. */
    Optional<String> last(Predicate<String> keys, IsolationLevel isolation)
            throws InterruptedException, ExecutionException {
        TopicPartition partition = new TopicPartition(settings.progressTopic(), 0);
        // Ask the admin client for the end. A consumer's own end would stop short of a transaction whose commit marker
        // is still on its way.
        long end = admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
        try (LogReader reader = new LogReader(settings.kafka(), isolation)) {
            return reader.last(
                            partition,
                            0,
                            end,
                            record -> Optional.of(record)
                                    .filter(_ -> record.key() != null && keys.test(new String(record.key(), UTF_8))))
                    .map(ConsumerRecord::value)
                    .map(text -> new String(text, UTF_8));
        }
    }
}
