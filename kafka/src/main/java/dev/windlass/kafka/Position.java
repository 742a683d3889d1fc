package dev.windlass.kafka;

import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A place between two records. An offset alone does not name one, because a broker that has lost the end of its log
 * gives those offsets to new records. It writes them in a later leader epoch.
 *
 * @param offset that of the next record
 * @param epoch the leader epoch of the record before
 */
record Position(long offset, int epoch) {
    static final int NO_EPOCH = -1;

    static Position at(long offset) {
        return new Position(offset, NO_EPOCH);
    }

    static Position of(OffsetAndMetadata place) {
        return new Position(place.offset(), place.leaderEpoch().orElse(NO_EPOCH));
    }

    static Position after(ConsumerRecord<?, ?> record) {
        return new Position(record.offset() + 1, record.leaderEpoch().orElse(NO_EPOCH));
    }

    /** Tells whether a record lies before this position, but was written after it was taken. */
    boolean isOverwrittenBy(ConsumerRecord<?, ?> record) {
        return record.offset() < offset && epoch != NO_EPOCH && after(record).epoch > epoch;
    }

    OffsetAndMetadata with(String metadata) {
        return new OffsetAndMetadata(offset, epoch == NO_EPOCH ? Optional.empty() : Optional.of(epoch), metadata);
    }
}
