package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.sink.Changes.Change;
import dev.windlass.kafka.sink.Ends.End;
import dev.windlass.kafka.sink.Failures.Halt;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.utils.Utils;

/**
 * One Kafka producer, for as long as it is the topic's only writer. Each window's changes go into one transaction
 * with the sink's new progress. After any failure the outlet is closed. Opening the next one commits or aborts the
 * last transaction, so the stored progress tells what became of it.
 */
final class Outlet implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(15);

    /** The transaction time-out, which is the most that a broker allows by default. A window must be written within it. */
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofMinutes(15);

    /**
     * How long closing may take. It is enough to abort an open transaction, which would otherwise stay open until the next outlet
     * starts.
     */
    private static final Duration CLOSING = Duration.ofSeconds(1);

    private final SinkSettings settings;
    private final Producer<byte[], byte[]> producer;
    private final Duration transactionTimeout;

    private final Admin admin;
    private final ProgressTopic progress;

    /** The topic's id, under which progress is stored. A topic that is created again under the same name has none of the windows. */
    private Uuid topicId = Uuid.ZERO_UUID;

    private Uuid progressId = Uuid.ZERO_UUID;
    private int partitions;
    private Ends ends = Ends.UNKNOWN;

    Outlet(SinkSettings settings) {
        this.settings = settings;
        Map<String, Object> config = new HashMap<>(Map.of(
                ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) TRANSACTION_TIMEOUT.toMillis(),
                ProducerConfig.MAX_BLOCK_MS_CONFIG, (int) PATIENCE.toMillis(),
                ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10));
        config.putAll(settings.kafka());
        // Writing each window exactly once depends on these settings, so the user cannot override them.
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "windlass-sink-" + settings.topic());
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        producer = orHalt(() -> Clients.producer(config));
        try {
            admin = orHalt(() -> Clients.admin(settings.kafka()));
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
        progress = new ProgressTopic(settings, admin);
        transactionTimeout =
                Duration.ofMillis(Long.parseLong(String.valueOf(config.get(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG))
                        .strip()));
    }

    private static <T> T orHalt(Supplier<T> client) {
        try {
            return client.get();
        } catch (KafkaException e) {
            throw e instanceof RetriableException ? e : new Halt("Cannot use the settings for Kafka", e);
        }
    }

    Duration transactionTimeout() {
        return transactionTimeout;
    }

    /**
     * Creates the topics if they are missing, shuts out any earlier sink, and only then reads the progress.
     *
     * @param requireUsable also sees the progress beforehand, so that a sink which cannot go on leaves its predecessor running
     */
    Optional<Written> open(Claim claim, Consumer<Written> requireUsable) throws InterruptedException {
        try {
            TopicDescription changes =
                    describeOrCreate(admin, new NewTopic(settings.topic(), Optional.empty(), Optional.empty()));
            // Check the right to read now, or its lack would show only at a later start.
            if (changes.authorizedOperations() != null
                    && !changes.authorizedOperations().contains(AclOperation.READ)) {
                throw new Halt("The sink needs the right to read topic '%s', to check its progress against it"
                        .formatted(settings.topic()));
            }
            topicId = changes.topicId();
            partitions = changes.partitions().size();
            short replicas = (short) changes.partitions().getFirst().replicas().size();
            progressId = describeOrCreate(
                            admin,
                            new NewTopic(settings.progressTopic(), 1, replicas)
                                    .configs(Map.of(
                                            TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT)))
                    .topicId();
            new Cleanup(settings, admin).requireHarmless();
            stored(IsolationLevel.READ_UNCOMMITTED).map(Progress::written).ifPresent(requireUsable);
            claim.uphold(progress);
            producer.initTransactions();
            // Check the claim again. initTransactions also shuts out a newer sink that has started just now, but that
            // one will find that its claim is still the latest, and take over.
            claim.uphold(progress);
            abortWhatHangs();
            Optional<Progress> stored = stored(IsolationLevel.READ_COMMITTED);
            if (stored.isPresent()) {
                requireUsable.accept(stored.get().written());
                resumeAt(stored.get().ends());
            }
            return stored.map(Progress::written);
        } catch (ExecutionException e) {
            throw unusable(e);
        }
    }

    /**
     * Stores the first progress. If an earlier sink has written to the topic, only the operator knows which window
     * the readers lack.
     *
     * @param windows tells whether a window whose end names no cluster is this cluster's
     */
    void begin(Written beginning, ChangedWindows windows) throws InterruptedException {
        ends = topic().present();
        Optional<End> last = topic().lastEndAfter(Ends.UNKNOWN);
        String advice = last.map(end -> "The topic's last window is " + end.window() + ". ")
                        .orElse("") + "Start the sink with --from at the first window that its readers lack";
        if (settings.from() == null
                && (ends.offsets().stream().anyMatch(offset -> offset >= 0) || hasEarlierProgress())) {
            throw new Halt("Topic '%s' has been written before, but it or the progress in '%s' was deleted or lost. %s"
                    .formatted(settings.topic(), settings.progressTopic(), advice));
        }
        if (last.filter(end -> end.window() >= beginning.next()
                        && (end.clusterId().isEmpty()
                                ? mayHaveWritten(windows, end.window())
                                : end.clusterId().equals(beginning.clusterId())))
                .isPresent()) {
            throw new Halt("Topic '%s' has no progress, and --from %d would write windows twice. %s"
                    .formatted(settings.progressTopic(), beginning.next(), advice));
        }
        var _ = write(Collections.emptyIterator(), beginning);
    }

    private boolean mayHaveWritten(ChangedWindows windows, long window) {
        Set<String> changes = topic().lastChangesOf(window);
        return changes.isEmpty() ? !windows.areOfRestoredCluster() : windows.hasAll(window, changes);
    }

    /**
     * Aborts transactions that hang in any partition. A partition that has lost a transaction's marker gives its records the outcome
     * of the producer's next transaction there. So this aborts one, and the checks of the progress then see what readers will.
     */
    private void abortWhatHangs() {
        List<TopicPartition> hanging;
        try (LogReader all = new LogReader(settings.kafka(), IsolationLevel.READ_UNCOMMITTED);
                LogReader committed = new LogReader(settings.kafka(), IsolationLevel.READ_COMMITTED)) {
            hanging = Stream.concat(topic().partitions(), Stream.of(new TopicPartition(settings.progressTopic(), 0)))
                    .filter(partition -> all.end(partition) > committed.end(partition))
                    .toList();
        }
        if (!hanging.isEmpty()) {
            producer.beginTransaction();
            for (TopicPartition partition : hanging) {
                var _ = producer.send(new ProducerRecord<>(
                        partition.topic(), partition.partition(), "aborted".getBytes(UTF_8), new byte[0]));
            }
            producer.flush();
            producer.abortTransaction();
        }
    }

    private boolean hasEarlierProgress() throws InterruptedException {
        try {
            return progress.last(key -> !key.equals(Claim.KEY), IsolationLevel.READ_COMMITTED)
                    .isPresent();
        } catch (ExecutionException e) {
            throw unusable(e);
        }
    }

    private Optional<Progress> stored(IsolationLevel isolation) throws InterruptedException, ExecutionException {
        return progress.last(topicId.toString()::equals, isolation).map(Progress::parse);
    }

    private void resumeAt(Ends stored) {
        if (stored.equals(Ends.UNKNOWN)) {
            ends = topic().present();
        } else {
            topic().requireToEndAt(stored);
            ends = stored;
        }
    }

    private ChangesTopic topic() {
        return new ChangesTopic(settings, partitions);
    }

    /**
     * Checks that the topics have not been recreated or given more partitions. A producer would not notice: it goes
     * by names, and by a count of partitions that may be minutes old.
     */
    private void lookAtTopics() throws InterruptedException {
        try {
            TopicDescription changes = describe(admin, settings.topic());
            if (!changes.topicId().equals(topicId)
                    || !describe(admin, settings.progressTopic()).topicId().equals(progressId)) {
                throw new KafkaException("One of the sink's topics was made again");
            }
            partitions = Math.max(partitions, changes.partitions().size());
        } catch (ExecutionException e) {
            throw unusable(e);
        }
    }

    private KafkaException unusable(ExecutionException failure) {
        return new KafkaException(
                "Cannot use Kafka at " + settings.kafka().get("bootstrap.servers"), failure.getCause());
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
                admin.describeTopics(List.of(topic), new DescribeTopicsOptions().includeAuthorizedOperations(true))
                        .allTopicNames()
                        .get()
                        .get(topic));
    }

    /** Commits the changes of the window before {@code written.next()}, and returns how many there were. */
    long write(Iterator<Change> changes, Written written) throws InterruptedException {
        long window = written.next() - 1;
        lookAtTopics();
        Ends before = ends;
        AtomicLongArray lastOffsets = new AtomicLongArray(partitions);
        AtomicReference<Exception> failure = new AtomicReference<>();
        SendPace pace = new SendPace(System::nanoTime);
        Callback noteOutcome = (stored, e) -> {
            if (e != null) {
                failure.compareAndSet(null, e);
            } else if (stored.offset() < (before.window() == Ends.NO_WINDOW ? 0 : before.after(stored.partition()))) {
                // The next outlet finds out whether the stored progress was lost too.
                failure.compareAndSet(null, new KafkaException("Topic '" + settings.topic() + "' has lost records"));
            } else {
                lastOffsets.set(stored.partition(), stored.offset());
                pace.noteTaken(stored.serializedKeySize() + stored.serializedValueSize());
            }
        };
        long count = 0;
        producer.beginTransaction();
        while (failure.get() == null && changes.hasNext()) {
            if (!pace.hasRoom()) {
                Thread.sleep(1);
                continue;
            }
            Change change = changes.next();
            count++;
            pace.noteSent(change.key().length + change.value().length);
            int partition = Utils.toPositive(Utils.murmur2(change.key())) % partitions;
            var _ = producer.send(
                    new ProducerRecord<>(settings.topic(), partition, change.key(), change.value()), noteOutcome);
        }
        End end = new End(window, written.clusterId());
        for (int partition = 0; count > 0 && partition < partitions; partition++) {
            var _ = producer.send(end.toRecord(settings.topic(), partition), noteOutcome);
        }
        producer.flush();
        if (failure.get() != null) {
            throw new KafkaException("Kafka has not taken window " + window, failure.get());
        }
        Ends after = count == 0
                ? before
                : new Ends(
                        window,
                        IntStream.range(0, partitions)
                                .mapToObj(lastOffsets::get)
                                .toList());
        // The result need not be checked: if this send fails, so does the commit.
        var _ = producer.send(new ProducerRecord<>(
                settings.progressTopic(),
                0,
                topicId.toString().getBytes(UTF_8),
                new Progress(written, after).text().getBytes(UTF_8)));
        // Flush first. A commit waits only for max.block.ms, and a broker's quota may hold this record up for longer.
        producer.flush();
        producer.commitTransaction();
        ends = after;
        return count;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        producer.close(CLOSING);
    }
}
