package dev.windlass.kafka.source.time;

import java.util.Arrays;
import java.util.Optional;

/** Finds the time that half of a partition's last 16,000 links have reached. */
public final class RecentTimes {
    public static final int WITNESSES = 8_000;

    private static final int KEPT = 2 * WITNESSES;

    /**
     * The times are sorted only once in this many links, since a sort for each small batch would take most of a
     * source's time.
     */
    private static final int LINKS_PER_SORT = 2_000;

    /**
     * A jump in time is harmless if this many further links advance the time by as much. The median lags by eight
     * times as many links, so a clock that is so little ahead makes no link late.
     */
    private static final int LINKS_OF_A_HARMLESS_LEAD = 1_000;

    /** The times of the latest links, in ascending order. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Median(long[] sorted) {
        long time() {
            return sorted[place()];
        }

        /**
         * Returns a {@link Leap} if the links' times have a large gap between an earlier median and this one, or if
         * there is no earlier median.
         */
        Optional<Leap> leapFrom(long before, long graceMillis) {
            if (before == LinkTimes.UNKNOWN) {
                return Optional.of(new Leap(before, /* isSeen= */ false));
            }
            long harmless = graceMillis + sorted[place() + LINKS_OF_A_HARMLESS_LEAD] - time();
            long previous = before;
            for (int link = 0; link <= place(); link++) {
                if (sorted[link] - previous > harmless) {
                    return Optional.of(new Leap(before, /* isSeen= */ true));
                }
                previous = Math.max(previous, sorted[link]);
            }
            return Optional.empty();
        }

        private int place() {
            return sorted.length - WITNESSES;
        }
    }

    private long[] ring = new long[0];
    private long added;
    private long addedAtSort;

    /** Adds links' times, and returns the new median if enough links have come since it was last worked out. */
    Optional<Median> add(long... times) {
        if (ring.length < Math.min(KEPT, added + times.length)) {
            ring = Arrays.copyOf(ring, (int) Math.min(KEPT, 2 * (added + times.length)));
        }
        for (long time : times) {
            ring[(int) (added++ % KEPT)] = time;
        }
        if (added < WITNESSES || added - addedAtSort < LINKS_PER_SORT) {
            return Optional.empty();
        }
        addedAtSort = added;
        long[] sorted = Arrays.copyOf(ring, (int) Math.min(KEPT, added));
        Arrays.sort(sorted);
        return Optional.of(new Median(sorted));
    }

    /** Returns how many of the very last links are all earlier than a time. */
    int lastInARowBefore(long time) {
        int count = 0;
        while (count < Math.min(KEPT, added) && ring[(int) ((added - 1 - count) % KEPT)] < time) {
            count++;
        }
        return count;
    }

    RecentTimes copy() {
        RecentTimes copy = new RecentTimes();
        copy.ring = ring.clone();
        copy.added = added;
        copy.addedAtSort = addedAtSort;
        return copy;
    }
}
