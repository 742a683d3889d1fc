package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.WindowReader.Merge;
import dev.windlass.kafka.Clients;
import java.time.Duration;
import java.util.Arrays;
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
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * One producer's time as the topic's only writer. Each window's changes go into one transaction with the progress behind them.
 * After any failure an outlet is closed. Opening the next settles the last transaction, so the stored progress tells what became of it.
 */
final class Outlet implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** The most that a broker allows by default. A window must be written within it. */
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofMinutes(15);

    private static final int FIRST_OFFSETS_SEARCHED = 100;

    private final SinkSettings settings;
    private final Producer<byte[], byte[]> producer;
    private final TopicPartition progress;

    /** A topic that is made again under the same name starts anew. */
    private byte[] topicId = new byte[0];

    Outlet(SinkSettings settings) {
        this.settings = settings;
        progress = new TopicPartition(settings.progressTopic(), 0);
        Map<String, Object> config = new HashMap<>(Map.of(
                ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) TRANSACTION_TIMEOUT.toMillis(),
                ProducerConfig.MAX_BLOCK_MS_CONFIG, (int) PATIENCE.toMillis(),
                ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10));
        config.putAll(settings.kafka());
        // The promise depends on these, so they cannot be overridden.
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "windlass-sink-" + settings.topic());
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        producer = Clients.make(
                config, () -> new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()));
    }

    /** Creates the topics if they are missing, shuts out any other sink, and only then reads the progress. */
    Optional<Written> open() throws InterruptedException {
        Admin admin = Clients.make(settings.kafka(), () -> Admin.create(settings.kafka()));
        try {
            NewTopic changes = new NewTopic(settings.topic(), Optional.empty(), Optional.empty());
            topicId = describeOrCreate(admin, changes).topicId().toString().getBytes(UTF_8);
            var _ = describeOrCreate(
                    admin,
                    new NewTopic(progress.topic(), Optional.of(1), Optional.empty())
                            .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT)));
            producer.initTransactions();
            // A consumer's own end would stop short of a transaction whose marker is still on its way.
            return lastProgressBefore(admin.listOffsets(Map.of(progress, OffsetSpec.latest()))
                    .partitionResult(progress)
                    .get()
                    .offset());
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

    /** Compaction leaves a week of records alone, so the search starts at the end. */
    private Optional<Written> lastProgressBefore(long end) {
        Consumer<byte[], byte[]> consumer =
                Clients.loneConsumer(settings.kafka(), "-progress", IsolationLevel.READ_COMMITTED);
        try {
            consumer.assign(List.of(progress));
            long start = Objects.requireNonNull(
                    consumer.beginningOffsets(List.of(progress), PATIENCE).get(progress));
            Optional<Written> last = Optional.empty();
            for (long from = end, length = FIRST_OFFSETS_SEARCHED; last.isEmpty() && from > start; length *= 10) {
                from = Math.max(start, end - length);
                consumer.seek(progress, from);
                while (consumer.position(progress, PATIENCE) < end) {
                    var records = consumer.poll(PATIENCE);
                    if (records.nextOffsets().isEmpty()) {
                        throw new TimeoutException("Cannot read topic '" + progress.topic() + "' to its end");
                    }
                    for (ConsumerRecord<byte[], byte[]> record : records) {
                        if (Arrays.equals(record.key(), topicId)) {
                            last = Optional.ofNullable(record.value())
                                    .map(text -> Written.parse(new String(text, UTF_8)));
                        }
                    }
                }
            }
            return last;
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Commits the changes of the window before {@code written.next()}, and returns how many there were. */
    long write(Iterator<Merge> merges, Written written) {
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
        try {
            StringBuilder json = new StringBuilder();
            for (; failure.get() == null && merges.hasNext(); count++) {
                Merge merge = merges.next();
                byte[] key = merge.oldLabel().getBytes(UTF_8);
                int partition = Utils.toPositive(Utils.murmur2(key)) % partitions;
                var _ = producer.send(
                        new ProducerRecord<>(settings.topic(), partition, key, valueOf(merge, window, json)),
                        noteFailure);
            }
            byte[] end = ("{\"type\":\"end\",\"window\":" + window + "}").getBytes(UTF_8);
            for (int partition = 0; count > 0 && partition < partitions; partition++) {
                var _ = producer.send(new ProducerRecord<>(settings.topic(), partition, null, end), noteFailure);
            }
            var _ = producer.send(
                    new ProducerRecord<>(
                            progress.topic(), 0, topicId, written.text().getBytes(UTF_8)),
                    noteFailure);
            producer.flush();
            if (failure.get() != null) {
                throw new KafkaException("Kafka has not taken window " + window, failure.get());
            }
        } catch (RuntimeException e) {
            // Only this tells a transaction that has timed out from one that another sink has ended, for which it
            // throws.
            producer.abortTransaction();
            throw e;
        }
        producer.commitTransaction();
        return count;
    }

    private static byte[] valueOf(Merge merge, long window, StringBuilder json) {
        json.setLength(0);
        json.append("{\"type\":\"merge\",\"window\":").append(window).append(",\"old_label\":\"");
        JsonStringEncoder.getInstance().quoteAsString(merge.oldLabel(), json);
        json.append("\",\"label\":\"");
        JsonStringEncoder.getInstance().quoteAsString(merge.label(), json);
        return json.append("\",\"size\":")
                .append(merge.size())
                .append('}')
                .toString()
                .getBytes(UTF_8);
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
