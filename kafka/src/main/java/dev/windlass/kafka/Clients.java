package dev.windlass.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes Kafka's clients. */
public final class Clients {
    /** How long a source waits for a broker's answer. */
    public static final Duration ANSWER_PATIENCE = Duration.ofSeconds(15);

    /** How often a consumer refreshes the topic's metadata. That bounds how long a new partition goes unread, while windows wait for it. */
    public static final int METADATA_AGE_MILLIS = 2_000;

    /** No broker's name resolves. That is an outage too, since a container that is down has no name. */
    public static final class Unresolved extends RetriableException {
        private static final long serialVersionUID = 1;

        Unresolved(Object brokers) {
            super("No name among the brokers " + brokers + " resolves");
        }
    }

    private Clients() {}

    /** Returns a consumer. It overrides those of the user's settings on which counting each record once depends. */
    public static Consumer<byte[], byte[]> consumer(Map<String, Object> config, IsolationLevel isolation) {
        // Use the classic group protocol. Under the newer one, an evicted member's commit looks like one from outside
        // the group. Kafka accepts that while the group is empty, so a source that wakes from a pause could move the
        // offsets back.
        config.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, GroupProtocol.CLASSIC.name());
        config.remove(ConsumerConfig.GROUP_REMOTE_ASSIGNOR_CONFIG);
        config.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, METADATA_AGE_MILLIS);
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        return make(
                config, () -> new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
    }

    /** Returns a producer that waits for all replicas, whatever the settings say. */
    public static Producer<byte[], byte[]> producer(Map<String, Object> kafka) {
        Map<String, Object> config = new HashMap<>(kafka);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        return make(config, () -> new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()));
    }

    /** Returns a consumer that is in no group. The suffix goes after any client id in the settings. */
    public static Consumer<byte[], byte[]> loneConsumer(
            Map<String, Object> kafka, String idSuffix, IsolationLevel isolation) {
        Map<String, Object> config = new HashMap<>(kafka);
        // Keep fetches short, since one that waits at the log's end holds up the consumer's next request.
        config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
        config.keySet().removeIf(name -> name.startsWith("group."));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + idSuffix);
        return consumer(config, isolation);
    }

    public static Admin admin(Map<String, Object> kafka) {
        return make(kafka, () -> Admin.create(kafka));
    }

    private static <T> T make(Map<String, Object> config, Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (KafkaException e) {
            // Only the message tells an unresolved name from a setting that is wrong for good.
            if (e.getCause() instanceof ConfigException cause
                    && String.valueOf(cause.getMessage()).startsWith("No resolvable bootstrap urls")) {
                throw new Unresolved(String.valueOf(config.get("bootstrap.servers")));
            }
            throw e;
        }
    }
}
