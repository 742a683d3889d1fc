package dev.windlass.engine.coordinator;

import java.util.Arrays;

/**
 * How long the latest passes have waited for their barriers and syncs. A pass with input takes that long however little it has. On
 * busy hosts the time differs by a factor of two or more from one pass to the next, so the last pass alone is no guide.
 */
final class FixedCosts {
    private static final int REMEMBERED = 16;

    private final long[] millis = new long[REMEMBERED];
    private long count;

    void add(long waitedMillis) {
        millis[(int) (count++ % REMEMBERED)] = waitedMillis;
    }

    long typicalMillis() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** Returns a time that few passes exceed. It leaves out the longest, which may have met a failure. */
    long highMillis() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[Math.max(0, sorted.length - 2)];
    }

    private long[] sorted() {
        return Arrays.stream(millis).limit(count).sorted().toArray();
    }
}
