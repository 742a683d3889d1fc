package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.sink.Failures.Halt;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** Reads the compacted topic in which sinks keep their progress and their {@link Claim}. */
record ProgressTopic(SinkSettings settings, Admin admin) {
    /** Returns the latest value under any of some keys. */
    Optional<String> last(Predicate<String> keys, IsolationLevel isolation)
            throws InterruptedException, ExecutionException {
        TopicPartition partition = new TopicPartition(settings.progressTopic(), 0);
        // A consumer's own end would stop short of a transaction whose marker is still on its way.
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

    void requireNoRetention() throws InterruptedException, ExecutionException {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, settings.progressTopic());
        try {
            Config config = Objects.requireNonNull(
                    admin.describeConfigs(List.of(topic)).all().get().get(topic));
            ConfigEntry policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
            boolean keepsAll = Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
                    .map(config::get)
                    .allMatch(limit -> limit != null && "-1".equals(limit.value()));
            if (policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_DELETE) && !keepsAll) {
                throw new Halt("Retention would delete the sink's progress. Set cleanup.policy=compact on topic '%s'"
                        .formatted(topic.name()));
            }
        } catch (ExecutionException e) {
            // A sink needs no right to read settings. It still stops if its progress is gone.
            if (!(e.getCause() instanceof AuthorizationException)) {
                throw e;
            }
        }
    }
}
