package dev.windlass.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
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
 * The partitions that this member of the group reads. A partition waits until its leader's log has been surveyed, and is
 * then read by a feed. At any sign that the log may have changed, the feed delivers what it holds and the partition waits
 * again. A partition that is taken away is simply forgotten.
 */
final class Feeds implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feeds.class);
    private static final Duration QUIET_POLL = Duration.ofMillis(50);

    /** Bounds how long a verdict goes unnoticed. */
    private static final Duration BUSY_POLL = Duration.ofMillis(5);

    private final Consumer<byte[], byte[]> consumer;
    private final LogProbe probe;
    private final Topics topics;
    private final Commits commits;
    private final Recall recall;
    private final Map<TopicPartition, Long> starts;
    private final long bytesPerFeed;
    private final Leaders leaders;
    private final Reconnections reconnections;

    /** As the callbacks have told it. Other threads count it. */
    private final Set<TopicPartition> assigned = ConcurrentHashMap.newKeySet();

    private final Map<TopicPartition, Feed> feeds = new HashMap<>();

    /** With no bookmark, the group has never read the partition. */
    private final Map<TopicPartition, Optional<Bookmark>> waiting = new HashMap<>();

    /** What the cluster knows of waiting partitions beyond their commits. */
    private final Map<TopicPartition, Recall.Recalled> recalled = new HashMap<>();

    private final Map<TopicPartition, Bookmark> committed = new HashMap<>();

    /** The latest epoch among each partition's fetched records, of which a deposed leader knows nothing. */
    private final Map<TopicPartition, Integer> fetchedEpochs = new HashMap<>();

    /** What has gone wrong with partitions since {@link #takeProblems}. */
    private final List<String> problems = new ArrayList<>();

    private final AtomicLong losses = new AtomicLong();

    /** {@code starts} tells where to begin partitions that have no commit, if not at their first records. */
    Feeds(
            Consumer<byte[], byte[]> consumer,
            LogProbe probe,
            Topics topics,
            Commits commits,
            Recall recall,
            Map<TopicPartition, Long> starts,
            long bytesPerFeed) {
        this.bytesPerFeed = bytesPerFeed;
        this.starts = starts;
        this.consumer = consumer;
        this.probe = probe;
        this.topics = topics;
        this.commits = commits;
        this.recall = recall;
        leaders = new Leaders(topics);
        reconnections = new Reconnections(consumer);
    }

    Collection<Feed> all() {
        return feeds.values();
    }

    /** Returns how many batches are waiting for their verdict, or for that of an earlier one. */
    int parcels() {
        return feeds.values().stream().mapToInt(feed -> feed.parcels().size()).sum();
    }

    /** Returns how often a log was found to have lost records. Any thread may call this. */
    long losses() {
        return losses.get();
    }

    /** Any thread may call this. */
    int assignedCount() {
        return assigned.size();
    }

    /** Returns what keeps single partitions from being read, while the others go on. */
    List<String> takeProblems() {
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

    /** Fetches what arrives within a moment, until each feed has enough for another batch. */
    void fetch() throws InterruptedException {
        // The poll comes first, since the other steps can fail until it has brought this member back into its group.
        try {
            poll();
        } catch (NoOffsetForPartitionException _) {
            // The poll brought a partition that has no commit, and that is admitted below.
        } catch (OffsetOutOfRangeException refusal) {
            refusal.offsetOutOfRangePartitions().keySet().stream()
                    .filter(assigned::contains)
                    .forEach(this::end);
        }
        admitAssigned();
        retireSpent();
        followLeaders();
    }

    private void poll() {
        Duration timeout = parcels() == 0 ? QUIET_POLL : BUSY_POLL;
        for (int poll = 0; poll <= 2 * feeds.size(); poll++, timeout = Duration.ZERO) {
            feeds.forEach((partition, feed) -> {
                if (feed.wantsMore()) {
                    consumer.resume(List.of(partition));
                } else {
                    consumer.pause(List.of(partition));
                }
            });
            ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
            if (reconnections.happened()) {
                // Only a broker that has been restored from a backup changes its log under the same leader epoch.
                feeds.keySet().forEach(this::end);
                return;
            }
            feeds.forEach((partition, feed) -> {
                OffsetAndMetadata next = records.nextOffsets().get(partition);
                if (next != null) {
                    add(partition, feed, records.records(partition), Position.of(next));
                }
            });
            if (records.isEmpty()) {
                return;
            }
        }
    }

    private void add(TopicPartition partition, Feed feed, List<ConsumerRecord<byte[], byte[]>> records, Position next) {
        fetchedEpochs.merge(partition, next.epoch(), Math::max);
        if (!feed.add(records, next)
                && next.epoch() <= feed.bookmark().progress().leaderEpoch()) {
            problems.add("Records of " + partition + " have arrived that are not in its leader's log");
        }
    }

    /** Reads the bookmarks of new partitions. This may time out, so it is not done inside a rebalance. */
    private void admitAssigned() throws InterruptedException {
        Set<TopicPartition> added = new HashSet<>(assigned);
        added.removeAll(feeds.keySet());
        added.removeAll(waiting.keySet());
        if (added.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> found = consumer.committed(added);
        added.forEach(this::park);
        for (TopicPartition partition : added) {
            Optional<Bookmark> bookmark = Optional.ofNullable(found.get(partition))
                    .map(commit -> commits.read(commit).orElseGet(() -> adopt(partition, commit.offset())))
                    .or(() -> Optional.ofNullable(starts.get(partition)).map(Bookmark::at));
            try {
                recall.after(bookmark, partition).ifPresent(known -> recalled.put(partition, known));
                waiting.put(partition, bookmark);
            } catch (RetriableException e) {
                problems.add("Cannot read the last batches of " + partition + " again: " + e.getMessage());
            }
        }
    }

    private static Bookmark adopt(TopicPartition partition, long offset) {
        LOG.warn("Another program set the offset of {} to {}. Records before that are not read", partition, offset);
        return Bookmark.at(offset);
    }

    private void end(TopicPartition partition) {
        Feed feed = feeds.get(partition);
        if (feed != null) {
            feed.end();
        }
        park(partition);
    }

    /** A position that is missing, or that the consumer finds fault with, would fail the polls of all partitions. */
    private void park(TopicPartition partition) {
        consumer.pause(List.of(partition));
        consumer.seek(partition, 0);
    }

    private void retireSpent() throws InterruptedException {
        for (var entry : Map.copyOf(feeds).entrySet()) {
            if (entry.getValue().isSpent()) {
                commit();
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
            } else if (feed != null
                    && answer.getValue() > feed.bookmark().progress().leaderEpoch()) {
                end(partition);
            }
        }
    }

    private void open(TopicPartition partition, int leaderEpoch) throws InterruptedException {
        Optional<Bookmark> known = Objects.requireNonNull(waiting.get(partition));
        if (lacksLetters(partition)) {
            return;
        }
        LeaderLog log;
        try {
            log = probe.survey(partition, known.map(Bookmark::progress).orElse(null), leaderEpoch);
            if (known.isPresent() && !recalled.containsKey(partition)) {
                probe.requireSameRecords(partition, known.get().judged(), log);
            }
        } catch (RetriableException e) {
            problems.add("Cannot look at the log of " + partition + ": " + e.getMessage());
            return;
        }
        Bookmark before = known.orElseGet(() -> Bookmark.at(log.firstUnread().offset()));
        Recall.Recalled recollection = recalled.remove(partition);
        if (recollection != null) {
            Judged judged = recollection.judged();
            long knownFrom = judged.earlier().knownFrom(log);
            if (log.firstUnread().offset() < knownFrom) {
                throw commits.unknownVerdicts(partition, log.firstUnread().offset(), knownFrom);
            }
            before = before.recalling(judged);
            if (known.isEmpty()) {
                reportDeleted(partition, judged, before.offset());
            }
        }
        Bookmark after = before.in(log);
        reportLoss(partition, before, after);
        consumer.seek(partition, after.offset());
        waiting.remove(partition);
        feeds.put(
                partition,
                new Feed(
                        partition,
                        log,
                        after,
                        recall.memos().apply(partition.partition()),
                        recall.settings().grace(),
                        bytesPerFeed));
    }

    /** After a reset no commit tells which letters are owed, so they come first. If that fails, the partition is admitted anew. */
    private boolean lacksLetters(TopicPartition partition) {
        Recall.Recalled recollection = recalled.get(partition);
        if (recollection == null || recollection.letters().state() == Future.State.SUCCESS) {
            return false;
        }
        if (recollection.letters().isDone()) {
            recalled.remove(partition);
            waiting.remove(partition);
            throw Parcel.failureOf(recollection.letters());
        }
        problems.add(
                "The dead letters that " + partition + " was owed before its offset was reset are not written yet");
        return true;
    }

    /** With no offset, the group starts at the oldest record, wherever it had come to. */
    private void reportDeleted(TopicPartition partition, Judged judged, long logStart) {
        long readUntil =
                judged.read().isEmpty() ? logStart : judged.read().getLast().until();
        if (readUntil < logStart) {
            losses.incrementAndGet();
            LOG.warn(
                    "Kafka has lost the group's offset of {}, and deleted offsets {} to {}, which this cluster has not had",
                    partition,
                    readUntil,
                    logStart - 1);
        }
    }

    private void reportLoss(TopicPartition partition, Bookmark before, Bookmark after) {
        Position read = before.position();
        boolean lostRead = read.offset() != after.offset() || (read.hasEpoch() && !read.equals(after.position()));
        boolean lostIntended = firstLostOffset(before, after) < before.intendedUntil();
        if (lostRead || lostIntended) {
            losses.incrementAndGet();
        }
        if (lostRead) {
            LOG.warn(
                    "Kafka has lost records of {}, which was read to offset {}. Reading goes on at {}, its first unread record",
                    partition,
                    read.offset(),
                    after.offset());
        }
        if (lostIntended) {
            LOG.warn(
                    "Kafka has lost offsets {} to {} of {}, which were on their way to the cluster and may not have arrived",
                    firstLostOffset(before, after),
                    before.intendedUntil() - 1,
                    partition);
        }
    }

    private static long firstLostOffset(Bookmark before, Bookmark after) {
        List<String> keys = before.intents().stream().map(Bookmark.Intent::key).toList();
        return after.intents().stream()
                .filter(batch -> keys.contains(batch.key()))
                .mapToLong(batch -> batch.end().offset())
                .max()
                .orElse(before.offset());
    }

    /** Commits the bookmarks that have changed. Kafka refuses this from a member that has lost the partitions. */
    void commit() throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> changed = new HashMap<>();
        feeds.forEach((partition, feed) -> {
            if (!feed.bookmark().equals(committed.get(partition))) {
                changed.put(partition, commits.write(feed.bookmark()));
            }
        });
        if (!changed.isEmpty()) {
            // A consumer follows a topic's name, and would read a new topic from the old one's offsets.
            topics.requireSameTopic(commits);
            consumer.commitSync(changed);
            feeds.forEach((partition, feed) -> committed.put(partition, feed.bookmark()));
        }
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
        Stream.of(feeds, waiting, recalled, committed, fetchedEpochs).forEach(map -> partitions.forEach(map::remove));
        partitions.forEach(assigned::remove);
    }
}
