package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * All that the source knows about a partition. It is committed as the group's offset and that offset's metadata, so
 * whoever gets the partition next knows the same.
 *
 * @param position every record before it has its verdict, and its dead letter if it needs one
 * @param time how far the partition's links have come in time
 * @param lastTime the time of the last link that counts towards {@code time}
 * @param intents the batches that may have been sent. The first starts at {@code position}, and each other where the one
 *     before it ends.
 */
record Bookmark(Position position, long time, long lastTime, List<Intent> intents) {
    static final long NO_TIME = Long.MIN_VALUE;

    /** A batch's key and the place after its last record, fixed before it is first sent. */
    record Intent(String key, Position end) {
        private static final String COMPACT = "kafka-csv-";

        static Intent until(Position end) {
            return new Intent(COMPACT + UUID.randomUUID(), end);
        }

        /** A key must always come with the same bytes, and those of format 1 were sent with JSON. */
        Batch encode(List<Link> links) {
            return key.startsWith(COMPACT) ? Batch.compact(key, links) : Batch.of(key, links);
        }
    }

    static Bookmark at(long offset) {
        return new Bookmark(Position.at(offset), NO_TIME, NO_TIME, List.of());
    }

    long offset() {
        return position.offset();
    }

    /** Returns the offset from which no record is in a batch yet. */
    long intendedUntil() {
        return intents.isEmpty() ? offset() : intents.getLast().end().offset();
    }

    Bookmark intending(Intent batch) {
        return new Bookmark(
                position,
                time,
                lastTime,
                Stream.concat(intents.stream(), Stream.of(batch)).toList());
    }

    /**
     * Gives up the intended records from an offset on, which Kafka no longer has. A batch that is cut short keeps its key,
     * so that the rest of it cannot count twice.
     */
    Bookmark intendingOnlyBefore(long lostOffset) {
        List<Intent> kept = new ArrayList<>();
        long start = offset();
        for (Intent intent : intents) {
            Position end = intent.end();
            if (start < lostOffset) {
                kept.add(new Intent(intent.key(), new Position(Math.min(end.offset(), lostOffset), end.epoch())));
            }
            start = end.offset();
        }
        return new Bookmark(position, time, lastTime, kept);
    }

    /** Skips offsets that hold no record, or goes back to those that hold new ones. There must be no intent. */
    Bookmark movedTo(Position newPosition) {
        return new Bookmark(newPosition, time, lastTime, List.of());
    }

    /**
     * Moves past the first intent. A time counts once two links in a row have reached it, so one link from a fast clock
     * makes no other late.
     */
    Bookmark settling(long... shownTimes) {
        long reached = time;
        long last = lastTime;
        for (long linkTime : shownTimes) {
            reached = Math.max(reached, Math.min(last, linkTime));
            last = linkTime;
        }
        return new Bookmark(intents.getFirst().end(), reached, last, List.copyOf(intents.subList(1, intents.size())));
    }
}
