package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.sink.Changes.Change;
import dev.windlass.kafka.sink.Failures.Halt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.utils.Utils;

/**
 * One producer's time as the topic's only writer. Each window's changes go into one transaction with the progress behind them.
 * After any failure an outlet is closed. Opening the next settles the last transaction, so the stored progress tells what became of it.
 */
final class Outlet implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(15);

    /** The most that a broker allows by default. A window must be written within it. */
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofMinutes(15);

    /** Enough to abort an open transaction, which otherwise waits for the next outlet. */
    private static final Duration CLOSING = Duration.ofSeconds(1);

    private final SinkSettings settings;
    private final Producer<byte[], byte[]> producer;
    private final Duration transactionTimeout;

    /** A topic that is made again under the same name starts anew. */
    private String topicId = "";

    Outlet(SinkSettings settings) {
        this.settings = settings;
        Map<String, Object> config = new HashMap<>(Map.of(
                ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) TRANSACTION_TIMEOUT.toMillis(),
                ProducerConfig.MAX_BLOCK_MS_CONFIG, (int) PATIENCE.toMillis(),
                ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10));
        config.putAll(settings.kafka());
        // The promise depends on these, so they cannot be overridden.
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "windlass-sink-" + settings.topic());
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        try {
            producer = Clients.producer(config);
        } catch (KafkaException e) {
            throw e instanceof RetriableException ? e : new Halt("Cannot use the settings for Kafka", e);
        }
        transactionTimeout =
                Duration.ofMillis(Long.parseLong(String.valueOf(config.get(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG))
                        .strip()));
    }

    Duration transactionTimeout() {
        return transactionTimeout;
    }

    /** Creates the topics if they are missing, shuts out any earlier sink, and only then reads the progress. */
    Optional<Written> open(Claim claim) throws InterruptedException {
        Admin admin = Clients.make(settings.kafka(), () -> Admin.create(settings.kafka()));
        try {
            NewTopic changes = new NewTopic(settings.topic(), Optional.empty(), Optional.empty());
            topicId = describeOrCreate(admin, changes).topicId().toString();
            var _ = describeOrCreate(
                    admin,
                    new NewTopic(settings.progressTopic(), Optional.of(1), Optional.empty())
                            .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT)));
            ProgressTopic progress = new ProgressTopic(settings, admin);
            claim.uphold(progress);
            producer.initTransactions();
            // A successor that has started just now is shut out too, but finds its claim standing and comes back.
            claim.uphold(progress);
            return progress.last(topicId, IsolationLevel.READ_COMMITTED).map(Written::parse);
        } catch (ExecutionException e) {
            throw new KafkaException("Cannot use Kafka at " + settings.kafka().get("bootstrap.servers"), e.getCause());
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private static TopicDescription describeOrCreate(Admin admin, NewTopic topic)
            throws InterruptedException, ExecutionException {
        try {
            return describe(admin, topic.name());
        } catch (ExecutionException missing) {
            if (!(missing.getCause() instanceof UnknownTopicOrPartitionException)) {
                throw missing;
            }
        }
        try {
            admin.createTopics(List.of(topic)).all().get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
        return describe(admin, topic.name());
    }

    private static TopicDescription describe(Admin admin, String topic)
            throws InterruptedException, ExecutionException {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
    }

    /** Commits the changes of the window before {@code written.next()}, and returns how many there were. */
    long write(Iterator<Change> changes, Written written) {
        long window = written.next() - 1;
        // The count is fixed for the window, so that every partition with a change gets its end.
        int partitions = producer.partitionsFor(settings.topic()).size();
        AtomicReference<Exception> failure = new AtomicReference<>();
        Callback noteFailure = (_, e) -> {
            if (e != null) {
                failure.compareAndSet(null, e);
            }
        };
        long count = 0;
        producer.beginTransaction();
        for (; failure.get() == null && changes.hasNext(); count++) {
            Change change = changes.next();
            int partition = Utils.toPositive(Utils.murmur2(change.key())) % partitions;
            var _ = producer.send(
                    new ProducerRecord<>(settings.topic(), partition, change.key(), change.value()), noteFailure);
        }
        byte[] end = Changes.endOf(window);
        for (int partition = 0; count > 0 && partition < partitions; partition++) {
            var _ = producer.send(new ProducerRecord<>(settings.topic(), partition, null, end), noteFailure);
        }
        var _ = producer.send(
                new ProducerRecord<>(
                        settings.progressTopic(),
                        0,
                        topicId.getBytes(UTF_8),
                        written.text().getBytes(UTF_8)),
                noteFailure);
        producer.flush();
        if (failure.get() != null) {
            throw new KafkaException("Kafka has not taken window " + window, failure.get());
        }
        producer.commitTransaction();
        return count;
    }

    @Override
    public void close() {
        producer.close(CLOSING);
    }
}
