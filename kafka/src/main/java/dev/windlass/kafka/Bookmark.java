package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * @param lost batches that may have been sent, and whose records the log lacks. A former leader can bring them back.
 */
record Bookmark(Progress progress, long time, long lastTime, List<Intent> intents, List<Intent> lost) {
    static final long NO_TIME = Long.MIN_VALUE;

    /** They take about 1 KiB of a commit's metadata, and so may lost ones. A broker allows 4 KiB by default. */
    static final int MAX_INTENTS = 16;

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
        return new Bookmark(Progress.upTo(Position.at(offset)), NO_TIME, NO_TIME, List.of(), List.of());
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
                Stream.concat(intents.stream(), Stream.of(batch)).toList(),
                lost);
    }

    /**
     * Goes to the first unread record of a leader's log, and intends the unfinished batches that this log has. A batch that
     * is cut short keeps its key, so that the rest of it cannot count twice.
     */
    Bookmark in(LeaderLog log) {
        List<Intent> present = new ArrayList<>();
        List<Intent> absent = new ArrayList<>();
        long start = log.firstUnread().offset();
        for (Intent batch : unfinished()) {
            Position end = batch.end();
            long presentUntil = Math.min(end.offset(), log.endOf(end.epoch()).orElse(-1));
            if (presentUntil > start) {
                present.add(new Intent(batch.key(), new Position(presentUntil, end.epoch())));
                start = presentUntil;
            }
            if (presentUntil < end.offset() && end.hasEpoch()) {
                absent.add(batch);
            }
        }
        if (absent.size() > MAX_INTENTS) {
            absent.removeAll(lost);
        }
        return new Bookmark(
                progress.movedTo(log.firstUnread()).under(log.leaderEpoch()), time, lastTime, present, absent);
    }

    /** Returns the batches in the order that they have in any log. One that was cut short is whole again. */
    private List<Intent> unfinished() {
        Map<String, Intent> byKey = new HashMap<>();
        Stream.concat(intents.stream(), lost.stream()).forEach(batch -> byKey.put(batch.key(), batch));
        return byKey.values().stream()
                .sorted(Comparator.comparing(
                        Intent::end, Comparator.comparingInt(Position::epoch).thenComparingLong(Position::offset)))
                .toList();
    }

    /** Skips offsets that hold no record. There must be no intent. */
    Bookmark movedTo(Position place) {
        return new Bookmark(progress.movedTo(place), time, lastTime, List.of(), lost);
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
                List.copyOf(intents.subList(1, intents.size())),
                lost);
    }
}
