package dev.windlass.kafka;

import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes Kafka's clients. */
final class Clients {
    /** No broker's name resolves. That is an outage too, since a container that is down has no name. */
    static final class Unresolved extends RetriableException {
        private static final long serialVersionUID = 1;

        Unresolved(Object brokers) {
            super("No name among the brokers " + brokers + " resolves");
        }
    }

    private Clients() {}

    static Consumer<byte[], byte[]> consumer(SourceSettings settings, Map<String, Object> config) {
        return make(
                settings, () -> new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
    }

    static <T> T make(SourceSettings settings, Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (KafkaException e) {
            // Only its words tell this from a setting that is wrong for good.
            if (e.getCause() instanceof ConfigException cause
                    && String.valueOf(cause.getMessage()).startsWith("No resolvable bootstrap urls")) {
                throw new Unresolved(String.valueOf(settings.kafka().get("bootstrap.servers")));
            }
            throw e;
        }
    }
}
