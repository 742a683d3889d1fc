package dev.windlass.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tracks how long a program waits for its calls that carry no links, since links may queue up behind those too.
 * Each call has a {@linkplain Progress clock}: the time that the program would have reached had it never waited.
 *
 * <p>Only links show how far a queue has come. If each slow call went on from the clock of the one before, a
 * program that keeps making such calls would hold a window for good. So the delays of only a few in a row add up.
 */
final class OtherCalls {
    private static final int ADDED_UP = 3;

    /** A call that is under way. */
    static final class Wait {
        final long begunAt;

        /**
         * The time that the program would have reached without waiting: if no earlier slow call's delay counts, if
         * one does, and so on.
         */
        private final long[] clocks = new long[ADDED_UP];

        private Wait(long begunAt) {
            this.begunAt = begunAt;
        }
    }

    private final Set<Wait> underWay = new HashSet<>();

    /** The delays that earlier slow calls have caused, in the order of {@link Wait#clocks}. */
    private final List<Setbacks> setbacks =
            Stream.generate(Setbacks::new).limit(ADDED_UP).toList();

    /** Notes that a call begins. {@code batchesAt} is the earliest {@linkplain Progress clock} of any batch. */
    Wait begin(long now, long batchesAt) {
        Wait wait = new Wait(now);
        long clock = batchesAt;
        for (int before = 0; before < ADDED_UP; before++) {
            wait.clocks[before] = clock;
            clock = Math.min(clock, setbacks.get(before).earliestClock(now));
        }
        underWay.add(wait);
        return wait;
    }

    void end(Wait wait) {
        underWay.remove(wait);
    }

    /** Remembers the delay of a call that was slow, until {@code forgottenAt}. */
    void keep(Wait wait, long runsFrom, long forgottenAt) {
        for (int before = 0; before < ADDED_UP; before++) {
            setbacks.get(before).add(runsFrom - wait.clocks[before], forgottenAt);
        }
    }

    long earliestClock(long now) {
        long earliest = setbacks.getLast().earliestClock(now);
        for (Wait wait : underWay) {
            earliest = Math.min(earliest, wait.clocks[ADDED_UP - 1]);
        }
        return earliest;
    }
}
