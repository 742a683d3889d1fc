package dev.windlass.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The partitions that this member of the group reads. A partition that is taken away is simply forgotten. */
final class Feeds implements ConsumerRebalanceListener {
    private static final Duration QUIET_POLL = Duration.ofMillis(50);

    /** Bounds how long a verdict goes unnoticed. */
    private static final Duration BUSY_POLL = Duration.ofMillis(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Feed> feeds = new HashMap<>();
    private final Map<TopicPartition, Bookmark> committed = new HashMap<>();

    Feeds(Consumer<byte[], byte[]> consumer) {
        this.consumer = consumer;
    }

    Collection<Feed> all() {
        return feeds.values();
    }

    /** Returns how many batches are waiting for their verdict, or for that of an earlier one. */
    int parcels() {
        return feeds.values().stream().mapToInt(feed -> feed.parcels().size()).sum();
    }

    /** Fetches what arrives within a moment, until each feed has enough for another batch. */
    void fetch() {
        openAssigned();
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
                    feed.add(records.records(partition), next.offset());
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
        Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(assigned);
        for (TopicPartition partition : assigned) {
            OffsetAndMetadata commit = commits.get(partition);
            Bookmark bookmark = commit == null ? Bookmark.at(consumer.position(partition)) : Bookmark.of(commit);
            consumer.seek(partition, bookmark.offset());
            feeds.put(partition, new Feed(bookmark));
        }
    }

    /** Commits the bookmarks that have changed. Kafka refuses this from a member that has lost the partitions. */
    void commit() {
        Map<TopicPartition, OffsetAndMetadata> changed = new HashMap<>();
        feeds.forEach((partition, feed) -> {
            if (!feed.bookmark().equals(committed.get(partition))) {
                changed.put(partition, feed.bookmark().toCommit());
            }
        });
        if (!changed.isEmpty()) {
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
