package dev.windlass.kafka.sink;

import dev.windlass.kafka.sink.Failures.Halt;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** Checks how Kafka cleans up the sink's two topics. */
record Cleanup(SinkSettings settings, Admin admin) {
    void requireHarmless() throws InterruptedException, ExecutionException {
        if (valueOf(configOf(settings.topic()), TopicConfig.CLEANUP_POLICY_CONFIG)
                .contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new Halt(
                    "A compacted topic would lose changes, and takes no end of a window. Set cleanup.policy=delete on topic '%s'"
                            .formatted(settings.topic()));
        }
        Config progress = configOf(settings.progressTopic());
        boolean keepsAll = Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
                .allMatch(limit -> valueOf(progress, limit).equals("-1"));
        if (valueOf(progress, TopicConfig.CLEANUP_POLICY_CONFIG).contains(TopicConfig.CLEANUP_POLICY_DELETE)
                && !keepsAll) {
            throw new Halt("Retention would delete the sink's progress. Set cleanup.policy=compact on topic '%s'"
                    .formatted(settings.progressTopic()));
        }
    }

    private static String valueOf(Config config, String name) {
        return Optional.ofNullable(config.get(name)).map(ConfigEntry::value).orElse("");
    }

    private Config configOf(String name) throws InterruptedException, ExecutionException {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        try {
            return Objects.requireNonNull(
                    admin.describeConfigs(List.of(topic)).all().get().get(topic));
        } catch (ExecutionException e) {
            // Skip the check if the sink has no right to read the topic's settings. It still stops if its progress is
            // gone.
            if (!(e.getCause() instanceof AuthorizationException)) {
                throw e;
            }
            return new Config(List.of());
        }
    }
}
