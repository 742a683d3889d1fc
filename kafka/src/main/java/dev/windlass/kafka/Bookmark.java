package dev.windlass.kafka;

import static java.util.stream.Collectors.joining;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Rejections.Span;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a partition's records. Each batch brings one along, which the cluster stores in the same write as its links.
 * As a memo it is these words, with slashes between them:
 *
 * <pre>
 * windlass 6 KNOWN_FROM FIRST_TIME ASKED_AT POSITION [REACHED,]... [MARK_FROM:CHECKSUM] [BATCH_FROM:RECORDS] TIMES PAGES SPANS
 * </pre>
 *
 * @param turn how many bookmarks the partition has had
 * @param progress the records that have their verdicts
 * @param mark null if the last of them is not known
 * @param knownFrom records before this offset were skipped, or sent by a release that kept no account of them
 * @param firstTime the start of the first open window when the cluster first heard of the partition, or {@link Times#UNKNOWN}
 * @param askedAt the group's offset when a source stopped for an operator's answer, or {@link #NOT_ASKED}
 * @param batch the last records, if their verdict is not yet in {@code times} and {@code rejections}
 */
record Bookmark(
        long turn,
        Progress progress,
        @Nullable Mark mark,
        long knownFrom,
        long firstTime,
        long askedAt,
        @Nullable Batch batch,
        Times times,
        Rejections rejections) {
    static final long NOT_ASKED = Long.MAX_VALUE;
    static final String FORMAT = "6";

    /** So many records, all of the position's epoch, from an offset up to the position. */
    record Batch(long from, int records) {}

    static Bookmark startingAt(Position place) {
        return new Bookmark(
                0,
                Progress.upTo(place),
                null,
                place.offset(),
                Times.UNKNOWN,
                NOT_ASKED,
                null,
                Times.NONE,
                Rejections.NONE);
    }

    Position position() {
        return progress.position();
    }

    long offset() {
        return position().offset();
    }

    /** Returns the bookmark of the next turn, whose batch has the entries, if any, and takes the partition to {@code end}. */
    Bookmark next(List<Entry> entries, Position end) {
        return new Bookmark(
                turn + 1,
                progress.movedTo(end),
                entries.isEmpty() ? mark : Mark.of(entries.getLast().record()),
                knownFrom,
                firstTime,
                askedAt,
                entries.isEmpty() ? null : new Batch(offset(), entries.size()),
                times,
                rejections);
    }

    /** Takes in the verdict on the batch. */
    Bookmark settled(Times reached, List<Span> rejected) {
        return new Bookmark(
                turn, progress, mark, knownFrom, firstTime, askedAt, null, reached, rejections.with(rejected));
    }

    Bookmark with(Times other) {
        return new Bookmark(turn, progress, mark, knownFrom, firstTime, askedAt, batch, other, rejections);
    }

    Bookmark with(Rejections other) {
        return new Bookmark(turn, progress, mark, knownFrom, firstTime, askedAt, batch, times, other);
    }

    Bookmark asking(long groupOffset) {
        return new Bookmark(turn, progress, mark, knownFrom, firstTime, groupOffset, batch, times, rejections);
    }

    /** Goes on at a place that has been checked against the log, so that no question is left. */
    Bookmark resumed(Progress checked, Mark last, long known, long first) {
        return new Bookmark(turn, checked, last, known, first, NOT_ASKED, batch, times, rejections);
    }

    Turn asTurn() {
        return new Turn(
                turn,
                String.join(
                        "/",
                        Commits.OURS,
                        FORMAT,
                        Long.toString(knownFrom),
                        Long.toString(firstTime),
                        Long.toString(askedAt),
                        position().word(),
                        progress.reached().stream().map(Position::word).collect(joining(",")),
                        mark == null ? "" : mark.from() + ":" + mark.checksum(),
                        batch == null ? "" : batch.from() + ":" + batch.records(),
                        times.word(),
                        Long.toString(rejections.pages()),
                        Rejections.wordOf(rejections.latest())));
    }

    static Bookmark of(Turn stored) {
        String[] words = stored.memo().split("/", -1);
        if (!words[1].equals(FORMAT)) {
            throw new KafkaException(
                    "The group's progress is in format " + words[1] + ", which needs a newer Windlass");
        }
        long[] mark = numbers(words[7]);
        long[] batch = numbers(words[8]);
        return new Bookmark(
                stored.number(),
                new Progress(Position.parse(words[5]), Position.parseAll(words[6])),
                mark.length == 0 ? null : new Mark(mark[0], (int) mark[1]),
                Long.parseLong(words[2]),
                Long.parseLong(words[3]),
                Long.parseLong(words[4]),
                batch.length == 0 ? null : new Batch(batch[0], (int) batch[1]),
                Times.parse(words[9]),
                new Rejections(Long.parseLong(words[10]), Rejections.spansOf(words[11])));
    }

    private static long[] numbers(String word) {
        return word.isEmpty()
                ? new long[0]
                : Arrays.stream(word.split(":", -1)).mapToLong(Long::parseLong).toArray();
    }
}
