package dev.windlass.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@linkplain Progress clocks} of a program's calls that carry no links. Links may queue up behind those too.
 *
 * <p>Only links show how far a queue has come. If each slow call went on from the clock of the one before, a program that keeps making
 * such calls would hold a window for good. So only a few in a row add up.
 */
final class OtherCalls {
    private static final int ADDED_UP = 3;

    /** A call that is under way. */
    static final class Wait {
        final long begunAt;

        /** Where its clock stands if no slow call before it counts, if one does, and so on. */
        private final long[] clocks = new long[ADDED_UP];

        private Wait(long begunAt) {
            this.begunAt = begunAt;
        }
    }

    private final Set<Wait> underWay = new HashSet<>();

    /** What slow calls have left behind, in the order of {@link Wait#clocks}. */
    private final List<Setbacks> setbacks =
            Stream.generate(Setbacks::new).limit(ADDED_UP).toList();

    /** {@code batchesAt} is the earliest clock of a batch. */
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

    /** Keeps the clock of a call that was slow. */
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
