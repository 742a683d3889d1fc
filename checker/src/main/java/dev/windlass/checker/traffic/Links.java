package dev.windlass.checker.traffic;

/** A batch's links, by column. A kind is empty when the link has none. */
public record Links(int[] src, int[] dst, long[] timeMs, String[] kind, Flaw[] flaw) {
    /** What makes a link invalid when it is encoded. */
    public enum Flaw {
        NONE,
        EMPTY_ID,
        LONG_ID,
        BAD_TIME
    }

    Links(int size) {
        this(new int[size], new int[size], new long[size], new String[size], new Flaw[size]);
    }

    public int size() {
        return src.length;
    }
}
