package dev.windlass.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions that this member of the group reads. A partition that is taken away is simply forgotten. */
final class Feeds implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feeds.class);
    private static final Duration QUIET_POLL = Duration.ofMillis(50);

    /** Bounds how long a verdict goes unnoticed. */
    private static final Duration BUSY_POLL = Duration.ofMillis(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Topics topics;
    private final Commits commits;
    private final Map<TopicPartition, Feed> feeds = new HashMap<>();
    private final Map<TopicPartition, Bookmark> committed = new HashMap<>();

    Feeds(Consumer<byte[], byte[]> consumer, Topics topics, Commits commits) {
        this.consumer = consumer;
        this.topics = topics;
        this.commits = commits;
    }

    Collection<Feed> all() {
        return feeds.values();
    }

    /** Returns how many batches are waiting for their verdict, or for that of an earlier one. */
    int parcels() {
        return feeds.values().stream().mapToInt(feed -> feed.parcels().size()).sum();
    }

    /** Fetches what arrives within a moment, until each feed has enough for another batch. */
    void fetch() throws InterruptedException {
        openAssigned();
        passBreaks();
        try {
            poll();
            giveUpLostBatches();
        } catch (NoOffsetForPartitionException _) {
            // The poll brought a partition that has no commit, and the next call opens it.
        } catch (OffsetOutOfRangeException refusal) {
            endFeeds(refusal);
        }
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
            feeds.forEach((partition, feed) -> {
                OffsetAndMetadata next = records.nextOffsets().get(partition);
                if (next != null) {
                    feed.add(records.records(partition), Position.of(next));
                }
            });
            if (records.isEmpty()) {
                return;
            }
        }
    }

    /** Starts new partitions at their bookmarks. This may time out, so it is not done inside a rebalance. */
    private void openAssigned() {
        Set<TopicPartition> assigned = new HashSet<>(consumer.assignment());
        assigned.removeAll(feeds.keySet());
        if (assigned.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> found = consumer.committed(assigned);
        for (TopicPartition partition : assigned) {
            OffsetAndMetadata commit = found.get(partition);
            if (commit == null) {
                consumer.beginningOffsets(List.of(partition))
                        .forEach((_, start) -> open(partition, Bookmark.at(start)));
            } else {
                open(partition, commits.read(commit).orElseGet(() -> adopt(partition, commit.offset())));
            }
        }
    }

    private static Bookmark adopt(TopicPartition partition, long offset) {
        LOG.warn("Another program set the offset of {} to {}. Records before that are not read", partition, offset);
        return Bookmark.at(offset);
    }

    /** With the epoch, Kafka checks that its log still leads to this position. */
    private void open(TopicPartition partition, Bookmark bookmark) {
        consumer.seek(partition, bookmark.position().with(""));
        feeds.put(partition, new Feed(partition, bookmark));
    }

    /** A log that ends inside an intended batch has lost the rest, and on a quiet partition nothing else shows it. */
    private void giveUpLostBatches() {
        feeds.forEach((partition, feed) -> {
            // The lag costs no request. But only the end offset never falls back after a clean change of leader.
            if (feed.awaitsIntendedRecords()
                    && consumer.currentLag(partition).equals(OptionalLong.of(0))
                    && consumer.endOffsets(List.of(partition), Topics.END_OFFSET_PATIENCE)
                            .containsValue(feed.fetchOffset())) {
                feed.giveUpFrom(feed.fetchOffset());
            }
        });
    }

    private void endFeeds(OffsetOutOfRangeException refusal) throws InterruptedException {
        topics.requireSameTopic(commits);
        refusal.offsetOutOfRangePartitions().forEach((partition, offset) -> {
            Feed feed = feeds.get(partition);
            // The refusal may be of an earlier position. One that still holds comes again.
            if (feed != null && feed.fetchOffset() == offset) {
                feed.endAt(LogBreak.of(refusal, partition, offset, consumer, commits));
                // With no epoch there is nothing to check, or every poll would fail until the feed has run out.
                consumer.seek(partition, offset);
            }
        });
    }

    /** Goes on with the partitions whose feeds have run out, or stops the source. */
    private void passBreaks() throws InterruptedException {
        for (TopicPartition partition : List.copyOf(feeds.keySet())) {
            Feed feed = Objects.requireNonNull(feeds.get(partition));
            switch (feed.end().orElse(null)) {
                case null -> {}
                case LogBreak.Truncated(Position divergence) -> {
                    LOG.warn(
                            "Kafka has cut {} back from offset {} or later to {}. Reading goes on from there",
                            partition,
                            feed.fetchOffset(),
                            divergence.offset());
                    open(partition, feed.bookmark().movedTo(divergence));
                }
                case LogBreak.Unbridgeable(String explanation) -> {
                    commit();
                    throw new KafkaException(explanation);
                }
            }
        }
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
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitions.forEach(feeds::remove);
        partitions.forEach(committed::remove);
    }
}
