package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.log.Position;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
    private static final String ANOTHER_LOG = "/another";
    private static final int PARTITIONS_AT_ONCE = 32;

    private final long backupEnd;
    private final boolean wasLive;
    private final List<BackedUpReading> readings;

    /**
     * A partition's log when the replay began.
     *
     * @param end the first cluster cannot have read any later record
     * @param reading what the backup tells of this very log
     */
    private record Log(long end, BackedUpReading reading) {}

    private final Map<Integer, Log> logs = new ConcurrentHashMap<>();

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

    /** Looks into a partition's log. */
    public interface LogCheck {
        long end();

        /** Tells whether the records before a place are still those that were read. */
        boolean has(BackupPlace place) throws InterruptedException;
    }

    /**
     * Learns how a partition's log was when the replay began. The first source to take it over during the replay stores that, so that
     * all judge its records alike. Call it before any of them is parsed.
     */
    public void noteTakeover(int partition, BookmarkStore store, LogCheck log, Status cluster)
            throws InterruptedException {
        if (!exists()) {
            return;
        }
        BackedUpReading saved = savedOf(partition);
        if (cluster.replaying() && store.get(REPLAY_END).number() == 0) {
            boolean isSameLog = saved.last().isPresent() && log.has(saved.last().get());
            store.offer(REPLAY_END, new Turn(1, log.end() + (isSameLog ? "" : ANOTHER_LOG)));
        }
        Turn stored = store.get(REPLAY_END);
        String memo = stored.number() == 0 ? 0 + ANOTHER_LOG : stored.memo();
        logs.put(
                partition,
                new Log(
                        Long.parseLong(memo.replace(ANOTHER_LOG, "")),
                        memo.endsWith(ANOTHER_LOG) ? saved.inAnotherLog() : saved));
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
        Log log = logs.get(record.partition());
        return log != null && record.offset() < log.end();
    }

    boolean hasRejected(ParsedRecord entry) {
        return exists()
                && readingOf(entry.record().partition())
                        .hasRejected(entry.record().offset(), entry.epoch());
    }

    /** Returns what the backup tells of the log of a partition that this source has taken over. */
    BackedUpReading readingOf(int partition) {
        Log log = logs.get(partition);
        return log == null ? BackedUpReading.UNREAD : log.reading();
    }

    /** Returns what the backup tells of any partition, whatever has become of its log. */
    BackedUpReading savedOf(int partition) {
        return partition < readings.size() ? readings.get(partition) : BackedUpReading.UNREAD;
    }
}
