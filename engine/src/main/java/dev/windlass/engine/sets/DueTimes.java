package dev.windlass.engine.sets;

import dev.windlass.api.Ages;

/**
 * For each block of a run, a range of time in which none of its entries becomes due, so that a search can skip it. The range is
 * empty until a {@link DueSearch} has read the block.
 */
record DueTimes(Ages ages, long[] quietFrom, long[] quietTo) {
    DueTimes(Ages ages, int blocks) {
        this(ages, new long[blocks], new long[blocks]);
    }

    boolean isQuiet(int block, long from, long to) {
        return quietFrom[block] <= from && to <= quietTo[block];
    }

    void note(int block, long from, long to) {
        quietFrom[block] = from;
        quietTo[block] = to;
    }

    long heapBytes() {
        return 2L * Long.BYTES * quietFrom.length;
    }
}
