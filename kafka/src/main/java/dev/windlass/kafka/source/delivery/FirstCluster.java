package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.log.Position;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a source of links knows of the <em>first cluster</em>, the one whose backup its own cluster was restored from. It is all fetched
 * at the start or when a partition is taken over, so any thread may ask without waiting.
 */
public final class FirstCluster {
    /** For a cluster that was not restored. */
    public static final FirstCluster NONE = new FirstCluster(0, /* wasLive= */ false, List.of());

    private static final String REPLAY_END = "replay-end";
    private static final int PARTITIONS_AT_ONCE = 32;

    private final long backupEnd;
    private final boolean wasLive;
    private final List<BackedUpReading> readings;

    /** For each partition, where it ended when the replay began. The first cluster cannot have read any later record. */
    private final Map<Integer, Long> replayEnds = new ConcurrentHashMap<>();

    private FirstCluster(long backupEnd, boolean wasLive, List<BackedUpReading> readings) {
        this.backupEnd = backupEnd;
        this.wasLive = wasLive;
        this.readings = readings;
    }

    /** {@code backupEnd} is the start of the first window that the backup lacks. */
    public static FirstCluster fetch(long backupEnd, int partitions, LastingKeys keys, Status cluster) {
        return new FirstCluster(
                backupEnd,
                keys.backedUp(ReadingGroups.LIVE_KEY).number() > 0,
                IntStream.range(0, partitions)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                PARTITIONS_AT_ONCE,
                                partition -> BackedUpReading.fetch(partition, backupEnd, keys, cluster)))
                        .toList());
    }

    /**
     * Learns where a partition ended when the replay began. The first source to take it over during the replay stores that. Call it
     * before any of its records is parsed.
     */
    public void noteTakeover(int partition, BookmarkStore store, LongSupplier logEnd, Status cluster) {
        if (!exists()) {
            return;
        }
        if (cluster.replaying() && store.get(REPLAY_END).number() == 0) {
            store.offer(REPLAY_END, new Turn(1, Long.toString(logEnd.getAsLong())));
        }
        Turn stored = store.get(REPLAY_END);
        replayEnds.put(partition, stored.number() == 0 ? 0 : Long.parseLong(stored.memo()));
    }

    /** Returns a time to which the first cluster restamped a record's links at the least, if they were earlier. It may be 0. */
    public long leastStampOf(ConsumerRecord<?, ?> record) {
        BackedUpReading reading = readingOf(record.partition());
        return reading.stampOf(record.offset(), Position.after(record).epoch()).orElseGet(reading::lastStamp);
    }

    boolean exists() {
        return !readings.isEmpty();
    }

    long backupEnd() {
        return backupEnd;
    }

    boolean wasLive() {
        return wasLive;
    }

    boolean mayHaveRead(ConsumerRecord<?, ?> record) {
        return record.offset() < replayEnds.getOrDefault(record.partition(), 0L);
    }

    BackedUpReading readingOf(int partition) {
        return partition < readings.size() ? readings.get(partition) : BackedUpReading.UNREAD;
    }
}
