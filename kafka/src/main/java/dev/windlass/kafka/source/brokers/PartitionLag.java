package dev.windlass.kafka.source.brokers;

/**
 * How far a group has come in a partition.
 *
 * @param committedOffset every record before it has been accepted or has its dead letter
 */
public record PartitionLag(int partition, long committedOffset, long endOffset) {
    /** Returns how many offsets are left. Just after Kafka has lost records, the commit can lie past the end. */
    public long records() {
        return Math.max(0, endOffset - committedOffset);
    }
}
