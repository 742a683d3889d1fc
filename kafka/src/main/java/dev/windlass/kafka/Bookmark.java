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
 * @param progress the records that have their verdicts, and their dead letters if they need them
 * @param time how far the partition's links have come in time
 * @param lastTime the time of the last link that counts towards {@code time}
 * @param intents the batches that may have been sent. The first starts at the position, and each other where the one
 *     before it ends. A batch has records of one leader epoch.
 */
record Bookmark(Progress progress, long time, long lastTime, List<Intent> intents) {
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
        return new Bookmark(Progress.upTo(Position.at(offset)), NO_TIME, NO_TIME, List.of());
    }

    Position position() {
        return progress.position();
    }

    long offset() {
        return position().offset();
    }

    /** Returns the offset from which no record is in a batch yet. */
    long intendedUntil() {
        return intents.isEmpty() ? offset() : intents.getLast().end().offset();
    }

    Bookmark intending(Intent batch) {
        return new Bookmark(
                progress,
                time,
                lastTime,
                Stream.concat(intents.stream(), Stream.of(batch)).toList());
    }

    /**
     * Goes to the first unread record of a leader's log, and gives up the intended records that this log lacks. A batch
     * that is cut short keeps its key, so that the rest of it cannot count twice.
     */
    Bookmark in(LeaderLog log) {
        List<Intent> kept = new ArrayList<>();
        long start = log.firstUnread().offset();
        for (Intent intent : intents) {
            Position end = intent.end();
            long keptEnd = Math.min(end.offset(), log.endOf(end.epoch()).orElse(start));
            if (keptEnd > start) {
                kept.add(new Intent(intent.key(), new Position(keptEnd, end.epoch())));
                start = keptEnd;
            }
        }
        return new Bookmark(progress.movedTo(log.firstUnread()).under(log.leaderEpoch()), time, lastTime, kept);
    }

    /** Skips offsets that hold no record. There must be no intent. */
    Bookmark movedTo(Position place) {
        return new Bookmark(progress.movedTo(place), time, lastTime, List.of());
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
        return new Bookmark(
                progress.movedTo(intents.getFirst().end()),
                reached,
                last,
                List.copyOf(intents.subList(1, intents.size())));
    }
}
