package dev.windlass.engine.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A stretch of a journal, from the position of a record's start up to that of a record's end. Positions ascend. */
public record Span(long start, long end) {
    public static final Span ALL = new Span(0, Long.MAX_VALUE);

    static long position(int segment, int entry) {
        return (long) segment << Integer.SIZE | entry;
    }

    static int segmentOf(long position) {
        return (int) (position >>> Integer.SIZE);
    }

    static int entryOf(long position) {
        return (int) position;
    }

    /** Returns the fewest spans that hold the same positions as the given ones, in order. */
    public static List<Span> union(List<Span> spans) {
        List<Span> joined = new ArrayList<>();
        spans.stream()
                .sorted(Comparator.comparingLong(Span::start))
                .forEach(span -> joined.add(
                        !joined.isEmpty() && span.start <= joined.getLast().end
                                ? joined.removeLast().covering(span)
                                : span));
        return joined;
    }

    boolean overlaps(Span other) {
        return start < other.end && other.start < end;
    }

    /** Tells whether a whole ledger lies between this span and a later one. */
    public boolean leavesLedgerBefore(Span later) {
        return segmentOf(later.start) - segmentOf(end) > 1;
    }

    public Span covering(Span other) {
        return new Span(Math.min(start, other.start), Math.max(end, other.end));
    }
}
