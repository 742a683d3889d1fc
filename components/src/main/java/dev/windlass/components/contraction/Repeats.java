package dev.windlass.components.contraction;

import dev.windlass.api.Keys;

/**
 * Tells which keys have come often, by counters that are chosen by a hash. Keys share counters, so it also names a few
 * keys that have not, but it misses none.
 */
final class Repeats {
    private static final int MAX_COUNT = 255;

    /**
     * The number of counters for each key that could reach the threshold. With this many, a few in a hundred rare keys
     * are taken for frequent ones.
     */
    private static final int SPARSENESS = 16;

    private static final int MAX_COUNTERS = 1 << 22;

    private final int threshold;
    private final byte[] counters;

    /**
     * Prepares for {@code keys} calls of {@link #add}. A key that comes at least {@code threshold} times is frequent.
     */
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
