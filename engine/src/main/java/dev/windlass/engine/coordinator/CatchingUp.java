package dev.windlass.engine.coordinator;

import dev.windlass.api.DueWindows;

/**
 * A cluster that is behind the wall clock runs a {@linkplain DueWindows due window} as it would have on time: alone, and with time to spare. This
 * ends that if the cluster gains nothing on the clock, since its backlog might then grow without limit.
 */
final class CatchingUp {
    private static final int MOST_WITHOUT_GAIN = 16;

    private long leastBehind = Long.MAX_VALUE;
    private long withoutGain;

    /** Comes before each batch, with its first window. */
    long firstToRunAlone(long window, long due, long firstOpen) {
        long behind = firstOpen - 1 - window;
        if (behind == 0 || behind < leastBehind) {
            leastBehind = behind == 0 ? Long.MAX_VALUE : behind;
            withoutGain = 0;
        } else if (window >= due) {
            withoutGain++;
        }
        return withoutGain > MOST_WITHOUT_GAIN ? DueWindows.NEVER : due;
    }
}
