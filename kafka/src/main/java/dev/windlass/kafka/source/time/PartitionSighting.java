package dev.windlass.kafka.source.time;

import dev.windlass.kafka.source.log.Position;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a Kafka partition: how far it has been read, and where it ends.
 *
 * @param read the offset up to which its records have their verdicts, with the epoch of the leader whose log that
 *     was
 * @param end its high watermark with its leader's epoch, or null if no leader answers
 * @param hidesRecords whether the leader may have records past that end, which it shows once its followers have
 *     them
 * @param sending whether its next records are delayed only by the cluster's verdict, by the check of a
 *     {@link Leap}, or by earlier records that a backup has or that a check has read
 * @param refusesWrites whether producers may have to buffer their records, since too few of its replicas are in sync or a coordinator of
 *     transactions has failed
 */
public record PartitionSighting(
        int partition,
        Position read,
        LinkTimes times,
        @Nullable Position end,
        boolean hidesRecords,
        boolean sending,
        boolean refusesWrites) {
    public PartitionSighting(
            int partition,
            Position read,
            LinkTimes times,
            @Nullable Position end,
            boolean hidesRecords,
            boolean sending) {
        this(partition, read, times, end, hidesRecords, sending, /* refusesWrites= */ false);
    }

    /**
     * Tells whether the partition has been read to its end. The epochs must match too, since under another leader the same offsets
     * may hold other records.
     */
    public boolean isCaughtUp() {
        return read.equals(end) && !hidesRecords;
    }

    public PartitionSighting hidingRecords() {
        return new PartitionSighting(partition, read, times, end, true, sending, refusesWrites);
    }
}
