package dev.windlass.kafka;

import java.util.Arrays;
import java.util.OptionalLong;

/** Finds a partition's {@linkplain Times#firm firm time}: one that half of its last 16,000 links have reached. */
final class RecentTimes {
    static final int WITNESSES = 8_000;

    private static final int KEPT = 2 * WITNESSES;

    /** A sort for each small batch would take most of a source's time. */
    private static final int LINKS_PER_SORT = 2_000;

    private long[] ring = new long[0];
    private long added;
    private long addedAtSort;

    /** Returns the firm time, if enough links have come to work it out again. */
    OptionalLong add(long... times) {
        if (ring.length < Math.min(KEPT, added + times.length)) {
            ring = Arrays.copyOf(ring, (int) Math.min(KEPT, 2 * (added + times.length)));
        }
        for (long time : times) {
            ring[(int) (added++ % KEPT)] = time;
        }
        if (added < WITNESSES || added - addedAtSort < LINKS_PER_SORT) {
            return OptionalLong.empty();
        }
        addedAtSort = added;
        long[] sorted = Arrays.copyOf(ring, (int) Math.min(KEPT, added));
        Arrays.sort(sorted);
        return OptionalLong.of(sorted[sorted.length - WITNESSES]);
    }
}
