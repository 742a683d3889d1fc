package dev.windlass.kafka;

import static java.util.stream.Collectors.toSet;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * @param judged the records that must not count again if the offset is moved back
 */
record Bookmark(Progress progress, Debt debt, Times times, List<Intent> intents, List<Intent> lost, Judged judged) {
    /** They take about 600 bytes of a commit's metadata, and so may lost ones. A broker allows 4 KiB by default. */
    static final int MAX_INTENTS = 16;

    /**
     * A batch's name and the place after its last record, fixed before it is first sent.
     *
     * @param key its turn, or a key that expires if the batch is from a commit before format 5
     */
    record Intent(String key, Position end) {
        /** The keys at which a partition's batches take turns. */
        static final int SLOTS = 2 * MAX_INTENTS;

        private static final String COMPACT = "kafka-csv-";

        static int slotOf(long turn) {
            return (int) (turn % SLOTS);
        }

        boolean hasTurn() {
            return key.chars().allMatch(Character::isDigit);
        }

        long turn() {
            return Long.parseLong(key);
        }

        /** A key must always come with the same bytes, and those of format 1 were sent with JSON. */
        Batch encodeAsReleased(List<Link> links) {
            return key.startsWith(COMPACT) ? Batch.compact(key, links) : Batch.of(key, links);
        }
    }

    Bookmark(Progress progress, Debt debt, Times times, List<Intent> intents, List<Intent> lost) {
        this(progress, debt, times, intents, lost, Judged.NONE);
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

    /** Adds a batch, in the next turn whose key no unfinished batch needs. There must be fewer than {@link #MAX_INTENTS}. */
    Bookmark intendingUntil(Position end) {
        Set<Integer> taken = unfinished().stream()
                .filter(Intent::hasTurn)
                .map(batch -> Intent.slotOf(batch.turn()))
                .collect(toSet());
        long turn = judged.turn() + 1;
        while (taken.contains(Intent.slotOf(turn))) {
            turn++;
        }
        return new Bookmark(progress, debt, times, intents, lost, judged.inTurn(turn))
                .intending(new Intent(Long.toString(turn), end));
    }

    /** Takes what the cluster knows in place of this bookmark's batches, which are older. */
    Bookmark recalling(Judged known) {
        return new Bookmark(progress, debt, times, List.of(), List.of(), known);
    }

    Bookmark intending(Intent batch) {
        return new Bookmark(
                progress,
                debt,
                times,
                Stream.concat(intents.stream(), Stream.of(batch)).toList(),
                lost,
                judged);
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
        return new Bookmark(
                progress.movedTo(log.firstUnread()).under(log.leaderEpoch()),
                left,
                times,
                present,
                absent.stream().limit(MAX_INTENTS).toList(),
                judged.with(judged.earlier().in(log)));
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
        return new Bookmark(progress.movedTo(place), debt, times, List.of(), lost, judged.passing(offset(), place));
    }

    /** Moves past the first intent, whose links have brought the partition to those times. */
    Bookmark settling(Times reached, Marks marks, List<Judged.Range> rejected) {
        return new Bookmark(
                progress.movedTo(intents.getFirst().end()),
                debt,
                reached,
                List.copyOf(intents.subList(1, intents.size())),
                lost,
                judged.after(offset(), intents.getFirst().end(), marks, rejected));
    }

    /** Notes that the records before the position were sent by a release that kept no account of them. */
    Bookmark ofEarlierRelease() {
        return new Bookmark(progress, debt, times, intents, lost, judged.with(Earlier.unknownUntil(offset())));
    }

    Bookmark owing(Debt letters) {
        return new Bookmark(progress, letters, times, intents, lost, judged);
    }

    Bookmark withTimes(Times other) {
        return new Bookmark(progress, debt, other, intents, lost, judged);
    }
}
