package dev.windlass.engine.log;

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

    public Span covering(Span other) {
        return new Span(Math.min(start, other.start), Math.max(end, other.end));
    }
}
