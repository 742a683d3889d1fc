package dev.windlass.engine.coordinator;

import java.util.Arrays;

/**
 * The latest measurements of one duration. On busy hosts these differ by a factor of two or more, so the last alone is no guide. All
 * figures are 0 until there is one.
 */
final class RecentTimes {
    private static final int REMEMBERED = 16;

    private final long[] millis = new long[REMEMBERED];
    private long count;

    void add(long measuredMillis) {
        millis[(int) (count++ % REMEMBERED)] = measuredMillis;
    }

    double meanMillis() {
        return Arrays.stream(millis).limit(count).average().orElse(0);
    }

    long typicalMillis() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** Returns a time that few exceed. It leaves out the longest, which may have met a failure. */
    long highMillis() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[Math.max(0, sorted.length - 2)];
    }

    private long[] sorted() {
        return Arrays.stream(millis).limit(count).sorted().toArray();
    }
}
