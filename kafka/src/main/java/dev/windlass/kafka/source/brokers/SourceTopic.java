package dev.windlass.kafka.source.brokers;

import static java.util.stream.Collectors.toMap;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the brokers about the topic as a whole, including partitions that other members of the group read. */
public final class SourceTopic implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceTopic.class);

    public static final Duration END_OFFSET_PATIENCE = Duration.ofSeconds(1);

    /** The value of min.insync.replicas that the manual advises. It is assumed if the source has no right to read the setting. */
    static final int USUAL_MIN_IN_SYNC = 2;

    private final SourceSettings settings;
    private volatile Admin admin;

    /** The partitions seen so far. The set only grows, since the next broker that is asked may not know of a new partition yet. */
    private final Set<TopicPartition> sighted = new HashSet<>();

    private final TransactionCoordinators coordinators = new TransactionCoordinators(this);

    private int minInSync = USUAL_MIN_IN_SYNC;
    private long minInSyncReadNanos;

    public SourceTopic(SourceSettings settings) {
        this.settings = settings;
        admin = Clients.admin(settings.kafka());
    }

    Admin admin() {
        return admin;
    }

    /**
     * Checks that the topic exists, and creates the dead-letter topic with the brokers' defaults if it does not.
     *
     * @return the reader and writer of the group's commits, bound to this topic's id and to the cluster
     */
    public Commits prepare(String clusterId) throws InterruptedException {
        try {
            String id = describe(settings.topic(), Clients.ANSWER_PATIENCE)
                    .map(topic -> topic.topicId().toString())
                    .orElseThrow(() -> new KafkaException("Kafka has no topic '" + settings.topic() + "'"));
            provideForLetters();
            warnIfCompacted();
            readMinInSync(Clients.ANSWER_PATIENCE);
            return new Commits(settings.topic(), id, settings.group(), clusterId);
        } catch (ExecutionException e) {
            throw failure("use Kafka at " + settings.kafka().get("bootstrap.servers"), e);
        }
    }

    /** Creates the dead-letter topic if it is missing. */
    public void provideForLetters() throws InterruptedException {
        try {
            if (describe(settings.deadLetterTopic(), Clients.ANSWER_PATIENCE).isEmpty()) {
                create(settings.deadLetterTopic());
            }
        } catch (ExecutionException e) {
            throw failure("create topic '" + settings.deadLetterTopic() + "' for dead letters", e);
        }
    }

    /** Returns the id of the Kafka cluster. */
    public String kafkaId() throws InterruptedException {
        try {
            var options = new DescribeClusterOptions().timeoutMs((int) Clients.ANSWER_PATIENCE.toMillis());
            return String.valueOf(admin.describeCluster(options).clusterId().get());
        } catch (ExecutionException e) {
            throw failure("look up Kafka's id", e);
        }
    }

    /** Tells whether any broker answers promptly. */
    public boolean hasAnsweringBroker() throws InterruptedException {
        try {
            var options = new DescribeClusterOptions().timeoutMs((int) END_OFFSET_PATIENCE.toMillis());
            var _ = admin.describeCluster(options).clusterId().get();
            return true;
        } catch (ExecutionException e) {
            return !(e.getCause() instanceof RetriableException);
        }
    }

    /**
     * Wraps the failure of a call, as a {@link RetriableException} if its cause is one. If the admin client has died, it is replaced
     * for the next call.
     */
    KafkaException failure(String task, ExecutionException call) {
        if (isOfDeadClient(call)) {
            replaceDeadAdmin();
        }
        Object brokers = settings.kafka().get("bootstrap.servers");
        return call.getCause() instanceof RetriableException passing
                ? new TimeoutException("No broker of " + brokers + " answers: " + passing.getMessage(), passing)
                : new KafkaException("Cannot " + task, call.getCause());
    }

    /**
     * Tells whether a failure comes from an admin client whose thread has died. Such a client fails every call at once as a
     * time-out, and only the message tells that from an outage.
     */
    private static boolean isOfDeadClient(Throwable failure) {
        return String.valueOf(failure.getMessage()).contains("The AdminClient thread has exited");
    }

    /** Replaces the admin client if it is dead. It tries the client first, since another thread may have replaced it already. */
    private synchronized void replaceDeadAdmin() {
        Future<String> trial =
                admin.describeCluster().clusterId().toCompletionStage().toCompletableFuture();
        if (trial.state() == Future.State.FAILED && isOfDeadClient(trial.exceptionNow())) {
            admin = Clients.admin(settings.kafka());
        }
    }

    /**
     * Warns about a compacted topic. Compaction leaves the same gaps in offsets as transactions do, so a reader cannot tell what it
     * has missed.
     */
    private void warnIfCompacted() throws InterruptedException {
        if (setting(settings.topic(), TopicConfig.CLEANUP_POLICY_CONFIG, Clients.ANSWER_PATIENCE)
                .orElse("")
                .contains("compact")) {
            LOG.warn(
                    "Topic '{}' is compacted, so Kafka may remove records before they are read. For links, use cleanup.policy=delete",
                    settings.topic());
        }
    }

    private Optional<String> setting(String topicName, String name, Duration patience) throws InterruptedException {
        try {
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
            var options = new DescribeConfigsOptions().timeoutMs((int) patience.toMillis());
            return admin.describeConfigs(List.of(topic), options).all().get().values().stream()
                    .findFirst()
                    .map(config -> config.get(name))
                    .map(ConfigEntry::value);
        } catch (ExecutionException _) {
            // Treat the setting as unknown, since the source need not have the right to read a topic's settings.
            return Optional.empty();
        }
    }

    private void readMinInSync(Duration patience) throws InterruptedException {
        minInSync = minInSyncOf(settings.topic(), patience).orElse(minInSync);
        minInSyncReadNanos = System.nanoTime();
    }

    Optional<Integer> minInSyncOf(String topic, Duration patience) throws InterruptedException {
        return setting(topic, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, patience).map(Integer::parseInt);
    }

    /** Returns the partitions whose leaders refuse producers that wait for all replicas. */
    private Set<Integer> refusingWrites(List<TopicPartitionInfo> partitions) throws InterruptedException {
        List<TopicPartitionInfo> degraded = partitions.stream()
                .filter(info -> info.isr().size() < info.replicas().size())
                .toList();
        Duration age = Duration.ofNanos(System.nanoTime() - minInSyncReadNanos);
        if (!degraded.isEmpty() && age.toMillis() >= Clients.METADATA_AGE_MILLIS) {
            readMinInSync(END_OFFSET_PATIENCE);
        }
        return degraded.stream()
                .filter(info -> info.isr().size() < minInSync)
                .map(TopicPartitionInfo::partition)
                .collect(Collectors.toSet());
    }

    Set<TopicPartition> namesOf(List<TopicPartitionInfo> partitions) {
        return partitions.stream()
                .map(info -> new TopicPartition(settings.topic(), info.partition()))
                .collect(Collectors.toSet());
    }

    public GroupOffsets groupOffsets() {
        return new GroupOffsets(this, settings);
    }

    /** Stops the source if its topic has been deleted, whether or not another has taken the name. */
    public void requireSameTopic(Commits commits) throws InterruptedException {
        var _ = partitionsOf(commits);
    }

    /** Returns the topic's partitions. It asks a broker, since a consumer's own list is seconds old. */
    public List<TopicPartitionInfo> partitionsOf(Commits commits) throws InterruptedException {
        try {
            return describe(commits.topic(), Clients.ANSWER_PATIENCE)
                    .filter(topic -> topic.topicId().toString().equals(commits.topicId()))
                    .orElseThrow(() -> new KafkaException("Topic '" + commits.topic()
                            + "' was deleted, with any records that had not been delivered."
                            + " Start the source again to read a new topic of that name. If there will be none, and windows wait for the group: DELETE /v1/writers/"
                            + commits.writerName()))
                    .partitions();
        } catch (ExecutionException e) {
            throw failure("look up topic '" + commits.topic() + "'", e);
        }
    }

    private void create(String topic) throws InterruptedException, ExecutionException {
        try {
            admin.createTopics(List.of(new NewTopic(topic, Optional.empty(), Optional.empty())))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    Optional<TopicDescription> describe(String topic, Duration patience)
            throws InterruptedException, ExecutionException {
        try {
            var options = new DescribeTopicsOptions().timeoutMs((int) patience.toMillis());
            var described = admin.describeTopics(List.of(topic), options).allTopicNames();
            return Optional.ofNullable(described.get().get(topic));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /**
     * Returns where every partition stands, as far as consumers can see. The partitions and their ends are read after the commits, so a link that was written before one
     * that is already in the cluster is never overlooked.
     */
    public List<PartitionSighting> sightings(Commits commits) throws InterruptedException {
        Set<TopicPartition> partitions = Set.copyOf(sighted);
        Map<TopicPartition, OffsetAndMetadata> found;
        try {
            found = groupOffsets().committed(Clients.ANSWER_PATIENCE);
        } catch (ExecutionException e) {
            throw failure("look up the offsets of group '" + settings.group() + "'", e);
        }
        Map<TopicPartition, Future<Position>> ends = ends(partitions, END_OFFSET_PATIENCE);
        TransactionCoordinators.Check check = coordinators.check(partitions);
        List<TopicPartitionInfo> described = partitionsOf(commits);
        if (sighted.addAll(namesOf(described))) {
            return sightings(commits);
        }
        Set<Integer> refusing = refusingWrites(described);
        boolean holdsUpTransactions = check.findsFailure();

        List<PartitionSighting> sightings = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata committed = found.get(partition);
            Commits.Commit commit = committed == null ? Commits.Commit.at(0) : commits.read(partition, committed);
            Optional<Position> end = reachable(Objects.requireNonNull(ends.get(partition)));
            boolean sending = commit.isSending() && end.isPresent();
            sightings.add(new PartitionSighting(
                    partition.partition(),
                    commit.read(),
                    commit.times(),
                    end.orElse(null),
                    /* hidesRecords= */ false,
                    sending,
                    holdsUpTransactions || refusing.contains(partition.partition())));
        }
        return sightings;
    }

    /** Asks where partitions end, and for the epochs of their leaders. An open transaction's records count. */
    Map<TopicPartition, Future<Position>> ends(Set<TopicPartition> partitions, Duration patience) {
        ListOffsetsResult ends = admin.listOffsets(
                partitions.stream().collect(toMap(partition -> partition, _ -> OffsetSpec.latest())),
                new ListOffsetsOptions().timeoutMs((int) patience.toMillis()));
        return partitions.stream()
                .collect(toMap(
                        partition -> partition,
                        partition -> ends.partitionResult(partition)
                                .thenApply(end -> new Position(
                                        end.offset(), end.leaderEpoch().orElse(Position.NO_EPOCH)))));
    }

    public Position endOf(TopicPartition partition, Duration patience) throws InterruptedException {
        return reachable(
                        Objects.requireNonNull(ends(Set.of(partition), patience).get(partition)))
                .orElseThrow(() -> new LeaderNotAvailableException("The leader of " + partition + " does not answer"));
    }

    /** Returns a partition's end, or nothing if the partition cannot be reached just now. */
    static Optional<Position> reachable(Future<Position> end) throws InterruptedException {
        try {
            return Optional.of(end.get());
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RetriableException) {
                return Optional.empty();
            }
            throw new KafkaException("Cannot read the topic's end offsets", e.getCause());
        }
    }

    @Override
    public synchronized void close() {
        admin.close(Duration.ZERO);
    }
}
