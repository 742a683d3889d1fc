package dev.windlass.kafka.source.feeds;

import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.source.brokers.LeaderEpochs;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.Reconnections;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.takeover.Takeover.Halt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions that this member of the group reads. A partition waits until its first unread record has been
 * found in its leader's log, and is then read by a {@link Feed}. At any sign that the log may have changed, the
 * feed delivers what it holds and the partition waits again. A partition that is taken away is simply forgotten.
 */
public final class Feeds implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feeds.class);
    private static final Duration QUIET_POLL = Duration.ofMillis(50);

    /** The time-out of a poll while a batch is under way. It is short, so that the verdict is noticed soon. */
    private static final Duration BUSY_POLL = Duration.ofMillis(2);

    /** The most records in one poll. It is small, since a poll unpacks its records before a feed can refuse them. */
    public static final int RECORDS_PER_POLL = 1_000;

    private static final int POLLS_PER_BATCH = Delivery.MAX_BATCH_RECORDS / RECORDS_PER_POLL;

    private final Consumer<byte[], byte[]> consumer;
    private final Takeover.Means means;
    private final Map<TopicPartition, Long> starts;
    private final long bytesPerFeed;
    private final LeaderEpochs leaders;
    private final Reconnections reconnections;
    private final Committer committer;

    /** The assigned partitions, as the rebalance callbacks have reported them. Other threads read its size. */
    private final Set<TopicPartition> assigned = ConcurrentHashMap.newKeySet();

    private final Map<TopicPartition, Feed> feeds = new HashMap<>();

    /**
     * The partitions that wait for a feed, each with the bookmark at which its last feed ended, or nothing if the cluster must be
     * asked for it.
     */
    private final Map<TopicPartition, Optional<Bookmark>> waiting = new HashMap<>();

    /** The latest leader epoch among each partition's fetched records. A deposed leader does not know that epoch. */
    private final Map<TopicPartition, Integer> fetchedEpochs = new HashMap<>();

    /** The partitions that need an operator. The source stops once it has found them all, so that one reset can answer for all. */
    private final Map<TopicPartition, Halt> halted = new LinkedHashMap<>();

    private long firstHaltNanos;

    /** What has gone wrong with partitions since {@link #takeProblems}. */
    private final List<String> problems = new ArrayList<>();

    private final AtomicLong losses = new AtomicLong();

    /** {@code starts} tells where to begin partitions that have no commit, if not at their first records. */
    public Feeds(Takeover.Means means, Map<TopicPartition, Long> starts, long bytesPerFeed) {
        this.means = means;
        this.starts = starts;
        this.bytesPerFeed = bytesPerFeed;
        consumer = means.consumer();
        leaders = new LeaderEpochs(means.topics());
        reconnections = new Reconnections(consumer);
        committer = new Committer(means);
    }

    public Collection<Feed> all() {
        return feeds.values();
    }

    /** Returns how often a log was found to have lost records. Any thread may call this. */
    public long losses() {
        return losses.get();
    }

    /** Returns the number of assigned partitions. Any thread may call this. */
    public int assignedCount() {
        return assigned.size();
    }

    /** Returns what keeps single partitions from being read, while the others go on. */
    public List<String> takeProblems() {
        if (!leaders.silent().isEmpty()) {
            problems.add("No leader answers for " + numbersOf(leaders.silent()));
        }
        List<String> taken = List.copyOf(problems);
        problems.clear();
        return taken;
    }

    private static String numbersOf(Collection<TopicPartition> partitions) {
        return "partitions "
                + partitions.stream().map(TopicPartition::partition).sorted().toList();
    }

    /** Fetches the records that arrive within a moment, until each partition has enough for another batch. */
    public void fetch(Predicate<Feed> isAwaited, Duration untilLook) throws InterruptedException {
        // The poll comes first, since the other steps can fail until it has brought this member back into its group.
        try {
            poll(isAwaited, untilLook);
        } catch (NoOffsetForPartitionException _) {
            // Ignored: the poll brought a newly assigned partition that has no commit. Its start is found below.
        } catch (OffsetOutOfRangeException refusal) {
            refusal.offsetOutOfRangePartitions().keySet().stream()
                    .filter(assigned::contains)
                    .forEach(this::end);
        }
        admitAssigned();
        retireSpent();
        followLeaders();
        stopIfHalted();
    }

    private void poll(Predicate<Feed> isAwaited, Duration untilLook) {
        Duration timeout =
                committer.isBusy() || feeds.values().stream().anyMatch(Feed::isBusy) ? BUSY_POLL : QUIET_POLL;
        timeout = Duration.ofNanos(Math.clamp(untilLook.toNanos(), BUSY_POLL.toNanos(), timeout.toNanos()));
        for (int poll = 0; poll < 2 * (POLLS_PER_BATCH + feeds.size()); poll++, timeout = Duration.ZERO) {
            // A partition that a window waits for may borrow heap from the others. A full cluster takes about one batch
            // a second from a partition, so that one needs large batches.
            boolean mayBorrow =
                    feeds.values().stream().mapToLong(Feed::spareRecords).sum()
                            > -bytesPerFeed * feeds.size() / Feed.HEAP_PER_RECORD;
            feeds.forEach((partition, feed) -> {
                if (feed.wantsMore(mayBorrow && isAwaited.test(feed))) {
                    consumer.resume(List.of(partition));
                } else {
                    consumer.pause(List.of(partition));
                }
            });
            ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
            if (reconnections.happened()) {
                // Check every log again after a reconnection: a broker that was restored from a backup has changed its
                // log without a new leader epoch.
                feeds.keySet().forEach(this::end);
                return;
            }
            feeds.forEach((partition, feed) -> {
                OffsetAndMetadata next = records.nextOffsets().get(partition);
                if (next != null) {
                    add(partition, feed, records.records(partition), Position.of(next));
                }
            });
            if (records.isEmpty() || feeds.values().stream().anyMatch(Feed::isKeptWaiting)) {
                return;
            }
        }
    }

    private void add(TopicPartition partition, Feed feed, List<ConsumerRecord<byte[], byte[]>> records, Position next) {
        fetchedEpochs.merge(partition, next.epoch(), Math::max);
        if (!feed.add(records, next, means.parser()) && next.epoch() <= feed.leaderEpoch()) {
            problems.add("Records of " + partition + " have arrived that are not in its leader's log");
        }
        if (feed.nextOffset() < next.offset()) {
            consumer.seek(partition, feed.nextOffset());
        }
    }

    private void admitAssigned() {
        for (TopicPartition partition : assigned) {
            if (!feeds.containsKey(partition) && !waiting.containsKey(partition) && !halted.containsKey(partition)) {
                park(partition);
                waiting.put(partition, Optional.empty());
            }
        }
    }

    /**
     * Forgets a partition's feed after another source's batch has taken its sequence number, so that reading starts
     * again from the progress stored in the cluster.
     */
    public void drop(Feed feed) {
        feeds.remove(feed.topicPartition());
        consumer.pause(List.of(feed.topicPartition()));
    }

    private void end(TopicPartition partition) {
        Feed feed = feeds.get(partition);
        if (feed != null) {
            feed.end();
        }
        park(partition);
    }

    /** Pauses a partition and gives it a dummy position. A position that is missing or invalid would fail the polls of all partitions. */
    private void park(TopicPartition partition) {
        consumer.pause(List.of(partition));
        consumer.seek(partition, 0);
    }

    private void retireSpent() throws InterruptedException {
        for (var entry : Map.copyOf(feeds).entrySet()) {
            if (entry.getValue().isSpent()) {
                committer.commitNow(all());
                end(entry.getKey());
                feeds.remove(entry.getKey());
                waiting.put(entry.getKey(), Optional.of(entry.getValue().bookmark()));
            }
        }
    }

    /** Ends the feeds whose leader has been replaced, and opens the waiting partitions whose leader answers. */
    private void followLeaders() throws InterruptedException {
        for (var answer : leaders.poll(assigned).entrySet()) {
            TopicPartition partition = answer.getKey();
            Feed feed = feeds.get(partition);
            if (waiting.containsKey(partition)) {
                open(partition, Math.max(answer.getValue(), fetchedEpochs.getOrDefault(partition, Position.NO_EPOCH)));
            } else if (feed != null && answer.getValue() > feed.leaderEpoch()) {
                end(partition);
            }
        }
    }

    private void open(TopicPartition partition, int leaderEpoch) throws InterruptedException {
        try {
            Takeover.Start start = new Takeover(means, partition, leaderEpoch)
                    .start(Objects.requireNonNull(waiting.get(partition)).orElse(null), starts.get(partition));
            if (start.hasLostRecords()) {
                losses.incrementAndGet();
            }
            consumer.seek(partition, start.bookmark().offset());
            Feed feed = new Feed(
                    partition,
                    start,
                    means.settings().grace(),
                    means.settings().restamps(),
                    means.stamps(),
                    bytesPerFeed);
            if (means.closer().cluster().restored()) {
                feed.firmTime().replayFrom(means.closer().openFrom());
            }
            feeds.put(partition, feed);
        } catch (RetriableException e) {
            problems.add("Cannot look at the log of " + partition + ": " + e.getMessage());
            return;
        } catch (Halt halt) {
            firstHaltNanos = halted.isEmpty() ? System.nanoTime() : firstHaltNanos;
            halted.put(partition, halt);
        } catch (WindlassException e) {
            if (!Delivery.isLostTurn(e)) {
                throw e;
            }
        }
        waiting.remove(partition);
    }

    private void stopIfHalted() {
        if (halted.isEmpty()
                || (!waiting.isEmpty() && System.nanoTime() - firstHaltNanos < Clients.ANSWER_PATIENCE.toNanos())) {
            return;
        }
        halted.values().stream().skip(1).forEach(halt -> LOG.error("{}", halt.getMessage()));
        throw halted.values().iterator().next();
    }

    public Committer committer() {
        return committer;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        partitions.stream()
                .filter(partition -> !feeds.containsKey(partition))
                .forEach(partition -> consumer.pause(List.of(partition)));
        assigned.addAll(partitions);
        LOG.info("This source reads {}", numbersOf(assigned));
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        Stream.of(feeds, waiting, fetchedEpochs).forEach(map -> partitions.forEach(map::remove));
        partitions.forEach(assigned::remove);
    }
}
