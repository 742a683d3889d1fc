package dev.windlass.components.contraction;

import dev.windlass.api.Keys;

/** Tells which of some keys came often. Keys share counters, so it also names a few that did not, but it misses none. */
final class Repeats {
    private static final int MAX_COUNT = 255;

    /** With this many counters for each key that could reach the threshold, a few in a hundred others seem to. */
    private static final int SPARSENESS = 16;

    private static final int MAX_COUNTERS = 1 << 22;

    private final int threshold;
    private final byte[] counters;

    /** Prepares for that many keys, of which those that come at least {@code threshold} times are frequent. */
    Repeats(long keys, long threshold) {
        this.threshold = (int) Math.min(threshold, MAX_COUNT);
        counters = new byte[Math.clamp(keys * SPARSENESS / this.threshold, 1, MAX_COUNTERS)];
    }

    void add(long key) {
        int counter = counterOf(key);
        counters[counter] = (byte) Math.min(Byte.toUnsignedInt(counters[counter]) + 1, MAX_COUNT);
    }

    boolean isFrequent(long key) {
        return Byte.toUnsignedInt(counters[counterOf(key)]) >= threshold;
    }

    private int counterOf(long key) {
        return (int) ((Integer.toUnsignedLong((int) Keys.mix(key)) * counters.length) >>> Integer.SIZE);
    }
}
