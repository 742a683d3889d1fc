package dev.windlass.kafka.source;

import dev.windlass.client.Batch;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.Outages;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.SourceStats.Dependency;
import dev.windlass.kafka.source.brokers.GroupOffsets;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.PartitionLag;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.closing.GroupWriter;
import dev.windlass.kafka.source.closing.WriterKeeper;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.FirstCluster;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.delivery.ReplayedStamps;
import dev.windlass.kafka.source.delivery.RetriedLetters;
import dev.windlass.kafka.source.feeds.Feed;
import dev.windlass.kafka.source.feeds.Feeds;
import dev.windlass.kafka.source.feeds.LeapChecks;
import dev.windlass.kafka.source.feeds.LetterTopic;
import dev.windlass.kafka.source.feeds.Lookahead;
import dev.windlass.kafka.source.feeds.PendingBatch;
import dev.windlass.kafka.source.letters.DeadLetters;
import dev.windlass.kafka.source.letters.OwedLetterWriter;
import dev.windlass.kafka.source.letters.OwedLetters;
import dev.windlass.kafka.source.letters.VerdictCounts;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.takeover.FieldSearch;
import dev.windlass.kafka.source.takeover.FirstBookmark;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.time.ClusterClock;
import dev.windlass.kafka.source.time.Watermark;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.network.Selectable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a cluster from a Kafka topic, as one member of a consumer group.
 *
 * <p>The cluster stores each partition's progress together with each of its batches, so a record counts once whatever becomes of
 * a source or of the group's offsets: see {@link BookmarkStore}. {@link Takeover} finds where a partition goes on, also in a log that has changed.
 * Dead letters that Kafka does not take promptly become {@link OwedLetters}, which hold back only the group's offset.
 *
 * <p>The source also decides when windows may close: see {@link Watermark}.
 */
public final class KafkaSource {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

    /**
     * The links that the partitions' batches share. The cluster must have room for one batch of each partition
     * before a window can close, even if those batches reach into later windows.
     */
    private static final int LINKS_OF_FIRST_BATCHES = 16 * Batch.SAFE_LINKS;

    private static final int MIN_BATCH_LINKS = 200;

    /**
     * The fetched records of all partitions may take this fraction of the heap (one eighth). The rest is for their
     * last fetches, the consumer's buffers and the batches.
     */
    private static final int HEAP_SHARE_OF_FEEDS = 8;

    private static final int MIN_FEED_BYTES = 64 << 10;
    private static final int MAX_FEED_BYTES = 32 << 20;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final Duration FIRST_LOOK_PAUSE = Duration.ofMillis(20);

    /**
     * The statuses of failures that pass by themselves. A conflict is a watermark call that lost a race with the switch to the wall
     * clock.
     */
    private static final Set<Integer> PASSING = Set.of(WindlassException.NO_ANSWER, HttpURLConnection.HTTP_CONFLICT);

    private final SourceSettings settings;
    private final WindlassClient client;
    private final RecordParser parser;
    private final long heapBytes;
    private final VerdictCounts verdictCounts;
    private final FieldSearch fields;
    private final Outages outages = new Outages(LOG);
    private volatile @Nullable Feeds runningFeeds;
    private volatile @Nullable GroupOffsets groupOffsets;
    private volatile long lastRoundNanos = System.nanoTime();
    private volatile boolean stopping;

    /** Whether Kafka did not answer while this source was starting, so that producers may have buffered records. */
    private boolean wasKafkaDown;

    /**
     * Creates a source, which waits out any outage. The client's retry time decides only how soon it notices
     * {@link #stop} during one.
     */
    public KafkaSource(SourceSettings settings, WindlassClient client, RecordParser parser) {
        this(settings, client, parser, Runtime.getRuntime().maxMemory());
    }

    KafkaSource(SourceSettings settings, WindlassClient client, RecordParser parser, long heapBytes) {
        this.heapBytes = heapBytes;
        this.settings = settings;
        this.client = client;
        this.parser = parser;
        fields = new FieldSearch(settings, parser);
        verdictCounts = new VerdictCounts(LOG, settings.deadLetterTopic());
    }

    /**
     * Runs until {@link #stop}. It is safe to end at any other point too.
     *
     * @throws KafkaException or {@link WindlassException} for a failure that trying again cannot mend
     */
    public void run() throws InterruptedException {
        try (WriterKeeper keeper = new WriterKeeper(settings, client)) {
            if (parser.tag() == null) {
                keeper.start();
            }
            runBeside(keeper);
        }
    }

    private void runBeside(WriterKeeper keeper) throws InterruptedException {
        while (!stopping) {
            try (SourceTopic topics = new SourceTopic(settings)) {
                keeper.noteConnection(topics);
                Optional<Start> start = Optional.empty();
                while (start.isEmpty() && !stopping) {
                    start = tryToStart(topics);
                }
                if (start.isPresent()) {
                    feed(topics, start.get(), keeper);
                }

            } catch (Clients.Unresolved e) {
                keeper.noteConnection(null);
                wasKafkaDown = true;
                tolerate(e);
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    /** What a source must have heard from the cluster and from Kafka before it reads. */
    private record Start(
            Status cluster,
            Commits commits,
            Map<TopicPartition, Long> offsets,
            int partitions,
            ReplayedStamps stamps) {}

    private Optional<Start> tryToStart(SourceTopic topics) throws InterruptedException {
        try {
            Status cluster = client.recentStatus();
            String clusterId = cluster.clusterId();
            if (clusterId == null || !Closer.isSure(cluster)) {
                String cause = "It does not tell its id and its time. It is starting, or has no coordinator";
                outages.note(Dependency.CLUSTER, cause, System.nanoTime());
            } else {
                Commits commits = topics.prepare(clusterId);
                int partitions = topics.partitionsOf(commits).size();
                LastingKeys keys = new LastingKeys(client, commits, parser.tag());
                Status settled = FirstBookmark.afterAnyRestore(cluster, client, () -> {
                    if (parser.tag() == null) {
                        // Register the group's writer first, or the cluster would take the group for a sender without a
                        // name.
                        new GroupWriter(settings, client, commits, cluster).markAt(0, /* isCaughtUp= */ false, cluster);
                    }
                    new ReadingGroups(keys, settings.live()).enter(0);
                });
                fields.requireFields(keys, settled.restored(), partitions);
                FirstCluster first = settled.restored() && parser.tag() == null
                        ? FirstCluster.fetch(FirstBookmark.endOfBackup(client, settled), partitions, keys, settled)
                        : FirstCluster.NONE;
                Start start = new Start(
                        settled,
                        commits,
                        topics.groupOffsets().start(commits, () -> FirstBookmark.isPast(keys, settled)),
                        partitions,
                        ReplayedStamps.of(first, client, settled, settings));
                client.stayWith(clusterId);
                return Optional.of(start);
            }
        } catch (KafkaException | WindlassException e) {
            wasKafkaDown |= e instanceof RetriableException;
            tolerate(e);
        }
        Thread.sleep(RETRY_PAUSE);
        return Optional.empty();
    }

    private void feed(SourceTopic topics, Start start, WriterKeeper keeper) throws InterruptedException {
        Commits commits = start.commits();
        groupOffsets = topics.groupOffsets();
        int feedBytes =
                Math.clamp(heapBytes / HEAP_SHARE_OF_FEEDS / start.partitions(), MIN_FEED_BYTES, MAX_FEED_BYTES);
        try (Consumer<byte[], byte[]> consumer = newConsumer(feedBytes / Feed.FETCHES);
                LogProbe probe = new LogProbe(settings, topics, commits);
                DeadLetters deadLetters = new DeadLetters(settings, commits.clusterId())) {
            RecordParser reading = new RetriedLetters(parser, start.stamps().first(), commits.clusterId(), settings);
            Closer closer = new Closer(settings, client, topics, probe, commits, start.cluster(), parser.tag() == null);
            if (wasKafkaDown) {
                closer.watermark().noteKafkaOutage();
                wasKafkaDown = false;
            }
            OwedLetterWriter letterWriter = new OwedLetterWriter(settings, reading, deadLetters, LOG);
            LastingKeys keys = new LastingKeys(client, commits, parser.tag());
            var means = new Takeover.Means(
                    consumer,
                    client,
                    keys,
                    new ReadingGroups(keys, settings.live()),
                    closer,
                    probe,
                    topics,
                    commits,
                    reading,
                    start.stamps(),
                    settings);
            Feeds feeds = new Feeds(means, start.offsets(), feedBytes);
            runningFeeds = feeds;
            ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
            keeper.noteCloser(closer);
            Lookahead lookahead = new Lookahead(means, readers);
            LeapChecks leapChecks = new LeapChecks(means, readers);
            LetterTopic letterTopic = new LetterTopic(topics, readers);
            try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
                while (!stopping) {
                    tolerating(closer, () -> {
                        closer.tend(feeds.all(), senders);
                        if (!staysInGroup(consumer, feeds, closer)) {
                            return;
                        }
                        feeds.fetch(closer::isAwaited, closer.untilLook());
                        settle(feeds, closer.clock());
                        leapChecks.tend(feeds.all(), this::tolerate);
                        writeOwedLetters(feeds, letterWriter);
                        cut(feeds, closer);
                        feeds.all().forEach(feed -> feed.send(means, deadLetters, senders));
                        lookahead.tend(feeds.all());
                        feeds.committer().tend(feeds.all(), senders);
                        letterTopic.tend(feeds.all());
                        fields.tend(keys, () -> stats().accepted());
                        endRound(feeds, closer);
                    });
                }
            } catch (NamedField.Unseen e) {
                // A named field is in no record so far. End as at a normal stop, so that the last verdicts are stored:
                // a source with a corrected name could not repeat these batches to learn them.
                LOG.info("This source starts again with a search, since {}", e.getMessage());
            } finally {
                readers.shutdownNow();
            }
            settle(feeds, closer.clock());
            try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
                feeds.all().stream().filter(Feed::rest).forEach(feed -> feed.send(means, deadLetters, senders));
            }
            settle(feeds, closer.clock());
            tolerating(closer, () -> feeds.committer().commitNow(feeds.all()));
        } catch (WindlassException e) {
            throw e.status() == HttpURLConnection.HTTP_PRECON_FAILED ? commits.otherCluster() : e;
        }
    }

    /**
     * Leaves the consumer group if this source cannot reach the cluster, so that other sources get its partitions, for which windows
     * are waiting. Returns whether it is in the group.
     */
    private boolean staysInGroup(Consumer<?, ?> consumer, Feeds feeds, Closer closer) throws InterruptedException {
        boolean isMember = !consumer.subscription().isEmpty();
        if (closer.hasLostCluster()) {
            outages.note(
                    Dependency.CLUSTER,
                    "No node that answers is in contact with a coordinator. This source leaves its partitions to the others meanwhile",
                    System.nanoTime());
            if (isMember) {
                consumer.unsubscribe();
            }
            Thread.sleep(RETRY_PAUSE);
            return false;
        }
        if (!closer.hasLooked()) {
            Thread.sleep(FIRST_LOOK_PAUSE);
            return false;
        }
        if (!isMember) {
            consumer.subscribe(List.of(settings.topic()), feeds);
        }
        return true;
    }

    private interface Step {
        void run() throws InterruptedException;
    }

    private void endRound(Feeds feeds, Closer closer) {
        long now = System.nanoTime();
        feeds.takeProblems().forEach(problem -> outages.note(Dependency.KAFKA, problem, now));
        if (!closer.isLooking()) {
            outages.endCalmOnes(now);
            lastRoundNanos = now;
        }
    }

    private void tolerating(Closer closer, Step step) throws InterruptedException {
        try {
            step.run();
        } catch (KafkaException | WindlassException e) {
            tolerate(e);
            closer.noteOutage();
        }
    }

    /** Makes {@link #run} return once the batches under way have ended. Any thread may call it. */
    public void stop() {
        stopping = true;
    }

    /** Returns the source's counters, without asking Kafka or the cluster. Any thread may call this. */
    public SourceStats stats() {
        Feeds feeds = runningFeeds;
        return new SourceStats(
                verdictCounts.records(),
                feeds == null ? 0 : feeds.losses(),
                feeds == null ? 0 : feeds.assignedCount(),
                outages.waitingFor(),
                Duration.ofNanos(System.nanoTime() - lastRoundNanos));
    }

    /**
     * Asks Kafka how far the group has come in every partition, those of other sources too. Partitions with no answer within
     * seconds are left out. Any thread may call this, also while the source waits for the cluster.
     */
    public List<PartitionLag> lags() {
        GroupOffsets offsets = groupOffsets;
        return offsets == null ? List.of() : offsets.lags();
    }

    private Consumer<byte[], byte[]> newConsumer(int fetchBytes) {
        Map<String, Object> config = new HashMap<>();
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Feeds.RECORDS_PER_POLL);
        // Keep fetches short. A broker gets one fetch at a time, so a busy partition must wait while one waits for idle
        // partitions.
        config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 20);
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, fetchBytes);
        config.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
        // This bounds how long a crashed member's partitions go unread.
        config.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
        config.putAll(settings.kafka());
        config.put(ConsumerConfig.GROUP_ID_CONFIG, settings.group());
        ReadingAssignor.install(config, parser.reading());
        return Clients.consumer(config, IsolationLevel.READ_COMMITTED);
    }

    /** Passes each verdict that has arrived to the {@code Feed} that reads the batch's partition. */
    private void settle(Feeds feeds, ClusterClock clock) {
        for (Feed feed : List.copyOf(feeds.all())) {
            feed.pendingBatch().flatMap(PendingBatch::outcome).ifPresent(outcome -> {
                feed.settle(outcome, clock.millis());
                verdictCounts.count(
                        outcome.judgement().accepted(), outcome.judgement().letters(), System.nanoTime());
            });
            feed.pendingBatch().flatMap(PendingBatch::failure).ifPresent(failure -> {
                if (Delivery.isLostTurn(failure)) {
                    feeds.drop(feed);
                } else if (!Delivery.isTooLarge(failure) || !feed.shrink()) {
                    tolerate(failure);
                }
            });
        }
    }

    private void writeOwedLetters(Feeds feeds, OwedLetterWriter letterWriter) {
        for (Feed feed : feeds.all()) {
            try {
                feed.writeOwedLetters(letterWriter);
            } catch (KafkaException | WindlassException e) {
                tolerate(e);
            }
            if (feed.lettersOverdue().compareTo(Clients.ANSWER_PATIENCE) > 0) {
                String cause = "Topic '" + settings.deadLetterTopic()
                        + "' takes no dead letters. Links go on, and the group's offsets stay before the unwritten letters";
                outages.note(Dependency.KAFKA, cause, System.nanoTime());
            }
        }
    }

    private static void cut(Feeds feeds, Closer closer) {
        int share = Math.clamp(
                LINKS_OF_FIRST_BATCHES / Math.max(1, closer.partitions()), MIN_BATCH_LINKS, Batch.SAFE_LINKS);
        for (Feed feed : feeds.all()) {
            if (!closer.holdsBack(feed)) {
                feed.cut(share, closer.cluster(), closer::isDue);
            }
            feed.restIfDue();
            feed.noteRecovery(closer.watermark().viewOf(feed.partition()).recoveredAt());
        }
    }

    /** Notes a failure that will pass, and throws any other. */
    private void tolerate(RuntimeException failure) {
        String cause = String.valueOf(failure.getMessage());
        switch (failure) {
            case WindlassException call
            when PASSING.contains(call.status()) ->
                // Note a refusal without the node's address, so that the same refusal from several nodes is logged
                // once.
                outages.note(Dependency.CLUSTER, call.refusal().orElse(cause), System.nanoTime());
            case RetriableException _ -> outages.note(Dependency.KAFKA, cause, System.nanoTime());
            case RebalanceInProgressException _, CommitFailedException _, UnknownMemberIdException _ ->
                LOG.debug("The group is changing: {}", cause);
            default -> throw failure;
        }
    }
}
