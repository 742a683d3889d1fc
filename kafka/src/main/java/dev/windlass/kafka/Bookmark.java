package dev.windlass.kafka;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * All that the source knows about a partition. It is committed as the group's offset and that offset's metadata, so
 * whoever gets the partition next knows the same.
 *
 * @param progress the records that have their verdicts
 * @param debt those of them that may lack their dead letters
 * @param intents the batches that may have been sent. The first starts at the position, and each other where the one
 *     before it ends. A batch has records of one leader epoch.
 * @param lost batches that may have been sent, and whose records the log lacks. A former leader can bring them back.
 */
record Bookmark(Progress progress, Debt debt, Times times, List<Intent> intents, List<Intent> lost) {
    /** They take about 1 KiB of a commit's metadata, and so may lost ones. A broker allows 4 KiB by default. */
    static final int MAX_INTENTS = 16;

    /** A batch's key and the place after its last record, fixed before it is first sent. */
    record Intent(String key, Position end) {
        private static final String COMPACT = "kafka-csv-";
        private static final char BEFORE_TIME = '@';
        private static final int RANDOM_BYTES = 16;
        private static final SecureRandom RANDOM = new SecureRandom();

        /** The cluster keeps a key for an hour. The rest is for the time between two looks at its clock. */
        private static final Duration KEY_IS_KEPT = Duration.ofMinutes(55);

        /** The key ends with the time, since a commit has little room. */
        static Intent until(Position end, long nowMillis) {
            byte[] random = new byte[RANDOM_BYTES];
            RANDOM.nextBytes(random);
            String name = Base64.getUrlEncoder().withoutPadding().encodeToString(random);
            return new Intent(COMPACT + name + BEFORE_TIME + Long.toString(nowMillis, Character.MAX_RADIX), end);
        }

        /** Tells whether the cluster may have judged this batch and forgotten it. Keys before format 5 have no time. */
        boolean mayBeForgotten(long nowMillis) {
            int at = key.indexOf(BEFORE_TIME);
            return at < 0
                    || nowMillis - Long.parseLong(key.substring(at + 1), Character.MAX_RADIX) >= KEY_IS_KEPT.toMillis();
        }

        /** A key must always come with the same bytes, and those of format 1 were sent with JSON. */
        Batch encode(List<Link> links) {
            return key.startsWith(COMPACT) ? Batch.compact(key, links) : Batch.of(key, links);
        }
    }

    static Bookmark at(long offset) {
        return new Bookmark(Progress.upTo(Position.at(offset)), Debt.NONE, Times.NONE, List.of(), List.of());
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
                debt,
                times,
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
        Debt left = log.firstUnread().equals(position()) || !position().hasEpoch()
                ? debt
                : debt.inChangedLog(log.firstUnread().offset());
        return new Bookmark(progress.movedTo(log.firstUnread()).under(log.leaderEpoch()), left, times, present, absent);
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
        return new Bookmark(progress.movedTo(place), debt, times, List.of(), lost);
    }

    /** Moves past the first intent, whose links have brought the partition to those times. */
    Bookmark settling(Times reached) {
        return new Bookmark(
                progress.movedTo(intents.getFirst().end()),
                debt,
                reached,
                List.copyOf(intents.subList(1, intents.size())),
                lost);
    }

    Bookmark owing(Debt letters) {
        return new Bookmark(progress, letters, times, intents, lost);
    }
}
