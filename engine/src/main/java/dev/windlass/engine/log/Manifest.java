package dev.windlass.engine.log;

import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The ledgers that make up a {@link Journal}.
 *
 * @param epoch the latest in which the journal was opened; nobody from an earlier one may open it again
 * @param garbage ledgers that are no part of the journal, and have yet to be deleted
 */
record Manifest(
        long epoch,
        List<Segment> segments,
        List<Attached> attachments,
        List<Long> garbage,
        @Nullable Bookmark bookmark) {
    static final StoredFormat<Manifest> FORMAT = new StoredFormat<>("journal manifest", Manifest.class, "Manifest");
    static final Manifest EMPTY = new Manifest(0, List.of(), List.of(), List.of(), null);

    private static final int SEGMENTS_PER_DOUBLING = 16;
    private static final int MAX_DOUBLINGS = 6;

    /**
     * With this many segments, new input is refused. That leaves a third of the largest metadata value for the segments
     * that restarts add, and for attachments.
     */
    private static final int MAX_SEGMENTS_FOR_NEW_RECORDS = 20_000;

    /**
     * One stretch of the journal.
     *
     * @param entries how many of the ledger's entries count, or {@link #OPEN} if all do
     * @param stamp drawn at random by the segment's one writer, who had seen the whole journal before it. So two journals that
     *     have a record at the same position under the same stamp are alike up to that record. Ledger ids would not do, since
     *     another cluster counts them alike, and so does one whose disks were put back to a snapshot.
     */
    record Segment(int number, long ledgerId, int entries, long stamp) {
        static final int OPEN = -1;

        /** The stamp of a segment from an earlier release, until its journal is opened. */
        static final long NO_STAMP = 0;

        /** Returns the stamp of the segment that has a record. Most that are asked about are in the last. */
        static long stampOf(Span record, List<Segment> segments) {
            return segments.reversed().stream()
                    .filter(segment -> segment.number == Span.segmentOf(record.start()))
                    .findFirst()
                    .orElseThrow()
                    .stamp;
        }

        Segment endedAfter(int count) {
            return new Segment(number, ledgerId, count, stamp);
        }

        /** Returns the segment's positions. It must not be {@link #OPEN}. */
        Span span() {
            return new Span(Span.position(number, 0), Span.position(number, entries));
        }
    }

    record Attached(Attachment attachment, long ledgerId, int entries) {}

    /** Returns the size for the next ledger. It grows with the journal, since each ledger takes room here and in the voters' heap. */
    long nextSegmentBytes(long leastBytes) {
        return leastBytes << Math.min(MAX_DOUBLINGS, segments.size() / SEGMENTS_PER_DOUBLING);
    }

    boolean isNearlyFull() {
        return segments.size() > MAX_SEGMENTS_FOR_NEW_RECORDS;
    }

    Manifest openedIn(long newEpoch, RandomGenerator random) {
        List<Segment> stamped = segments.stream()
                .map(old -> old.stamp == Segment.NO_STAMP
                        ? new Segment(old.number, old.ledgerId, old.entries, random.nextLong())
                        : old)
                .toList();
        return new Manifest(newEpoch, stamped, attachments, garbage, bookmark);
    }

    /** Ends the last segment, if there is one, after that many entries, and starts another. */
    Manifest rolledTo(long ledgerId, long stamp, int lastSegmentEntries) {
        List<Segment> rolled = new ArrayList<>(segments);
        List<Long> unused = new ArrayList<>(garbage);
        int number = 0;
        if (!rolled.isEmpty()) {
            Segment last = rolled.removeLast();
            number = last.number() + 1;
            if (lastSegmentEntries > 0) {
                rolled.add(last.endedAfter(lastSegmentEntries));
            } else {
                unused.add(last.ledgerId());
            }
        }
        rolled.add(new Segment(number, ledgerId, Segment.OPEN, stamp));
        return new Manifest(epoch, rolled, attachments, unused, bookmark);
    }

    /** Drops the segments that have ended, and that none of some spans touches. */
    Manifest trimmedTo(List<Span> needed) {
        Predicate<Segment> ended =
                segment -> segment.entries() != Segment.OPEN && needed.stream().noneMatch(segment.span()::overlaps);
        List<Long> unused = new ArrayList<>(garbage);
        segments.stream().filter(ended).forEach(segment -> unused.add(segment.ledgerId()));
        return new Manifest(epoch, segments.stream().filter(ended.negate()).toList(), attachments, unused, bookmark);
    }

    /**
     * Returns the manifest in which an ended segment is read from a copy of its ledger. The old ledger becomes garbage.
     */
    Manifest withCopy(Segment ended, long ledgerId, int entries) {
        List<Segment> all = new ArrayList<>(segments);
        all.set(all.indexOf(ended), new Segment(ended.number(), ledgerId, entries, ended.stamp()));
        return new Manifest(epoch, all, attachments, garbage, bookmark)
                .withoutGarbage(List.of(ledgerId))
                .withGarbage(List.of(ended.ledgerId()));
    }

    Manifest withoutSegment(Segment ended) {
        List<Segment> others = new ArrayList<>(segments);
        others.remove(ended);
        return new Manifest(epoch, others, attachments, garbage, bookmark).withGarbage(List.of(ended.ledgerId()));
    }

    Manifest with(Attached added) {
        List<Attached> all = new ArrayList<>(attachments);
        all.add(added);
        return new Manifest(epoch, segments, all, garbage, bookmark).withoutGarbage(List.of(added.ledgerId()));
    }

    Manifest with(Bookmark moved) {
        return new Manifest(epoch, segments, attachments, garbage, moved)
                .without(Attachment.Checkpoint.class::isInstance);
    }

    Manifest withRenamed(Attachment from, Attachment to) {
        List<Attached> all = attachments.stream()
                .map(old -> old.attachment.equals(from) ? new Attached(to, old.ledgerId, old.entries) : old)
                .toList();
        return new Manifest(epoch, segments, all, garbage, bookmark);
    }

    Manifest without(Predicate<Attachment> obsolete) {
        List<Attached> kept = new ArrayList<>();
        List<Long> unused = new ArrayList<>(garbage);
        for (Attached attached : attachments) {
            if (obsolete.test(attached.attachment())) {
                unused.add(attached.ledgerId());
            } else {
                kept.add(attached);
            }
        }
        return new Manifest(epoch, segments, kept, unused, bookmark);
    }

    /** Returns those of some ledgers that are not mentioned here at all. */
    List<Long> unknownAmong(List<Long> ledgerIds) {
        Set<Long> known = new HashSet<>(garbage);
        segments.forEach(segment -> known.add(segment.ledgerId()));
        attachments.forEach(attached -> known.add(attached.ledgerId()));
        return ledgerIds.stream().filter(id -> !known.contains(id)).toList();
    }

    Manifest withGarbage(List<Long> ledgerIds) {
        List<Long> unused = new ArrayList<>(garbage);
        unused.addAll(ledgerIds);
        return new Manifest(epoch, segments, attachments, unused, bookmark);
    }

    Manifest withoutGarbage(List<Long> ledgerIds) {
        return new Manifest(
                epoch,
                segments,
                attachments,
                garbage.stream().filter(id -> !ledgerIds.contains(id)).toList(),
                bookmark);
    }
}
