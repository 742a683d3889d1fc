package dev.windlass.engine.state;

import dev.windlass.engine.page.PageArray;

/**
 * The layout of one cache line of {@link Buckets}: 16 entries of 32 bits, which are taken in order. The first four longs hold their high halves,
 * and the other four their low halves. So a few operations on each long compare all entries, and none of them is a branch.
 *
 * <pre>
 * high half   1 if it is taken | a part of the key's hash | the slot's bits above its low half, if the table needs any
 * low half    the rest of the slot
 * </pre>
 */
final class BucketLine {
    static final int ENTRIES = 16;
    static final int LONGS = 8;
    static final int BYTES = LONGS * Long.BYTES;

    static final int TAKEN = Integer.MIN_VALUE;

    private static final long HALF = 0xffff;
    private static final long EACH_HALF = 0x0001_0001_0001_0001L;
    private static final long TOP_BITS = EACH_HALF << (Short.SIZE - 1);

    private BucketLine() {}

    /** Returns a bit for each entry of the line at a place whose high half has the wanted bits under a mask. */
    static long matches(PageArray lines, long place, int wanted, int mask) {
        long pattern = wanted * EACH_HALF;
        long masks = mask * EACH_HALF;
        return zeros((lines.getLongAt(place) ^ pattern) & masks) >>> 15
                | zeros((lines.getLongAt(place + 8) ^ pattern) & masks) >>> 14
                | zeros((lines.getLongAt(place + 16) ^ pattern) & masks) >>> 13
                | zeros((lines.getLongAt(place + 24) ^ pattern) & masks) >>> 12;
    }

    static int get(PageArray lines, long place, int entry) {
        long high = place + (long) longOf(entry) * Long.BYTES;
        return half(lines.getLongAt(high), entry) << Short.SIZE | half(lines.getLongAt(high + BYTES / 2), entry);
    }

    /**
     * Sets an entry. Its high half, which marks it as taken, is written last, so that the entry is whole or absent if a
     * job's stack overflows here.
     */
    static void set(PageArray lines, long place, int entry, int value) {
        long high = place + (long) longOf(entry) * Long.BYTES;
        lines.setLongAt(high + BYTES / 2, withHalf(lines.getLongAt(high + BYTES / 2), entry, value));
        lines.setLongAt(high, withHalf(lines.getLongAt(high), entry, value >>> Short.SIZE));
    }

    /** Returns -1 if the line is full, and otherwise 0. */
    static int allIfFull(PageArray lines, long place) {
        return (int) (lines.getLongAt(place + 24) >> (Long.SIZE - 1));
    }

    static int taken(PageArray lines, long place) {
        return taken(
                lines.getLongAt(place),
                lines.getLongAt(place + 8),
                lines.getLongAt(place + 16),
                lines.getLongAt(place + 24));
    }

    /** Adds an entry to a copy of a line, and tells whether it had room. */
    static boolean tryAdd(long[] lines, int start, int value) {
        int entry = taken(lines[start], lines[start + 1], lines[start + 2], lines[start + 3]);
        if (entry < ENTRIES) {
            int high = start + longOf(entry);
            lines[high] = withHalf(lines[high], entry, value >>> Short.SIZE);
            lines[high + LONGS / 2] = withHalf(lines[high + LONGS / 2], entry, value);
        }
        return entry < ENTRIES;
    }

    /** Returns the entry for the lowest bit of some {@link #matches}, or any entry if there are none. */
    static int entryOf(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (bit & 3) << 2 | bit >>> 4;
    }

    private static int taken(long first, long second, long third, long fourth) {
        return Long.bitCount(
                (first & TOP_BITS) | (second & TOP_BITS) >>> 1 | (third & TOP_BITS) >>> 2 | (fourth & TOP_BITS) >>> 3);
    }

    /** Returns which of the four longs has an entry's half. */
    private static int longOf(int entry) {
        return entry >>> 2;
    }

    private static int half(long halves, int entry) {
        return (int) (halves >>> (entry * Short.SIZE) & HALF);
    }

    private static long withHalf(long halves, int entry, int value) {
        int shift = entry * Short.SIZE;
        return (halves & ~(HALF << shift)) | (value & HALF) << shift;
    }

    private static long zeros(long halves) {
        return ~(((halves & ~TOP_BITS) + ~TOP_BITS) | halves) & TOP_BITS;
    }
}
