package dev.windlass.kafka.source.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A place between two records. An offset alone does not name one, because a leader that lacks the end of the log gives
 * those offsets to new records. But an epoch has one leader, which only appends. So two logs that have a record of the
 * same offset and epoch are the same up to that record.
 *
 * @param offset that of the next record
 * @param epoch the leader epoch of the record before
 */
public record Position(long offset, int epoch) {
    public static final int NO_EPOCH = -1;

    public static Position at(long offset) {
        return new Position(offset, NO_EPOCH);
    }

    public static Position of(OffsetAndMetadata place) {
        return new Position(place.offset(), place.leaderEpoch().orElse(NO_EPOCH));
    }

    public static Position after(ConsumerRecord<?, ?> record) {
        return new Position(record.offset() + 1, record.leaderEpoch().orElse(NO_EPOCH));
    }

    public boolean hasEpoch() {
        return epoch != NO_EPOCH;
    }

    public String word() {
        return epoch + ":" + offset;
    }

    public static Position parse(String word) {
        String[] parts = word.split(":", -1);
        return new Position(Long.parseLong(parts[1]), Integer.parseInt(parts[0]));
    }

    /** Parses a comma-separated list of positions. */
    public static List<Position> parseAll(String words) {
        return Stream.of(words.split(",", -1))
                .filter(word -> !word.isEmpty())
                .map(Position::parse)
                .toList();
    }

    public OffsetAndMetadata with(String metadata) {
        return new OffsetAndMetadata(offset, hasEpoch() ? Optional.of(epoch) : Optional.empty(), metadata);
    }
}
