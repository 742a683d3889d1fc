package dev.windlass.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of a partition's records have had a verdict, wherever the group's offset is. It keeps a record that is read again from
 * counting twice.
 *
 * @param turn that of the latest batch
 * @param read the records that have had a verdict, in order
 * @param rejected those of them that get another if they are read again, in order. The others keep theirs.
 * @param earlier stands for the records that {@code read} has no room for, or never knew of
 */
record Judged(long turn, List<Range> read, List<Range> rejected, Earlier earlier) {
    static final Judged NONE = new Judged(0, List.of(), List.of(), Earlier.NONE);

    /** For each of the lists. Together they take up to 1,030 bytes of a commit's metadata. */
    static final int MAX_RANGES = 16;

    private static final Comparator<Range> ORDER =
            Comparator.comparingInt(Range::epoch).thenComparingLong(Range::from);

    /**
     * Offsets of one leader epoch. They name the same records in any log, unless Kafka is restored from a backup and uses the epoch again.
     */
    record Range(int epoch, long from, long until, Marks marks) {
        Range(int epoch, long from, long until) {
            this(epoch, from, until, Marks.NONE);
        }

        /** Returns the one record before a place. */
        static Range before(Position place) {
            return new Range(place.epoch(), place.offset() - 1, place.offset());
        }

        Position end() {
            return new Position(until, epoch);
        }

        long length() {
            return until - from;
        }

        private boolean overlaps(Range other) {
            return epoch == other.epoch && from < other.until && other.from < until;
        }

        boolean endsBy(Range other) {
            return epoch < other.epoch || (epoch == other.epoch && until <= other.until);
        }

        private Stream<Range> without(Range other) {
            return overlaps(other)
                    ? Stream.of(new Range(epoch, from, other.from), new Range(epoch, other.until, until))
                            .filter(part -> part.length() > 0)
                    : Stream.of(this);
        }
    }

    /** Tells whether the record before a place must not be sent again. */
    boolean keepsVerdict(Position place) {
        return hasRead(place) && !hasAny(rejected, Range.before(place));
    }

    boolean hasRead(Position place) {
        return hasAny(read, Range.before(place)) || earlier.covers(Range.before(place));
    }

    Judged inTurn(long latest) {
        return new Judged(latest, read, rejected, earlier);
    }

    Judged with(Earlier other) {
        return new Judged(turn, read, rejected, other);
    }

    /** Notes that the offsets up to a place hold no record. */
    Judged passing(long from, Position end) {
        return after(from, end, Marks.NONE, List.of());
    }

    /** Forgets the verdicts on other records than those in these ranges, which must be among {@link #read}. */
    Judged within(List<Range> kept) {
        return new Judged(
                turn,
                kept,
                rejected.stream()
                        .filter(range -> hasAny(kept, range) || earlier.covers(range))
                        .toList(),
                earlier);
    }

    /** Notes a batch's verdict. Only what lies behind it makes room, since the batches ahead must keep their bodies. */
    Judged after(long from, Position end, Marks marks, List<Range> rejectedRecords) {
        Range batch = new Range(end.epoch(), from, end.offset(), marks);
        if (batch.length() <= 0) {
            return this;
        }
        List<Range> nowRead = earlier.covers(batch) ? read : joined(Stream.concat(read.stream(), Stream.of(batch)));
        List<Range> listed = trimmed(nowRead, batch, ORDER);
        Earlier unlisted = earlier;
        for (Range range : nowRead) {
            unlisted = listed.contains(range) ? unlisted : unlisted.with(range);
        }
        List<Range> nowRejected = joined(
                Stream.concat(rejected.stream().flatMap(range -> range.without(batch)), rejectedRecords.stream()));
        return new Judged(
                turn,
                listed,
                trimmed(
                        nowRejected,
                        batch,
                        Comparator.comparingLong(Range::length).thenComparing(ORDER)),
                unlisted);
    }

    private static boolean hasAny(List<Range> ranges, Range wanted) {
        for (Range range : ranges) {
            if (range.overlaps(wanted)) {
                return true;
            }
        }
        return false;
    }

    private static List<Range> joined(Stream<Range> ranges) {
        List<Range> joined = new ArrayList<>();
        for (Range next : ranges.sorted(ORDER).toList()) {
            if (!joined.isEmpty()
                    && joined.getLast().epoch() == next.epoch()
                    && joined.getLast().until() >= next.from()) {
                Range last = joined.removeLast();
                Marks marks = last.marks().with(next.marks(), next.until() > last.until());
                joined.add(new Range(last.epoch(), last.from(), Math.max(last.until(), next.until()), marks));
            } else {
                joined.add(next);
            }
        }
        return joined;
    }

    private static List<Range> trimmed(List<Range> ranges, Range batch, Comparator<Range> firstToGo) {
        Stream<Range> keptBehind = ranges.stream()
                .filter(range -> range.endsBy(batch))
                .sorted(firstToGo)
                .skip(Math.max(0, ranges.size() - MAX_RANGES));
        return Stream.concat(keptBehind, ranges.stream().filter(range -> !range.endsBy(batch)))
                .sorted(ORDER)
                .toList();
    }
}
