package dev.windlass.engine.coordinator;

import dev.windlass.api.DueWindows;

/**
 * A cluster that is behind the wall clock runs each {@linkplain DueWindows window that the job must run} as it would
 * have on time: in a batch of its own, with spare time for the job. This class stops that if the cluster is not
 * catching up, since its backlog might then grow without limit.
 */
final class CatchingUp {
    private static final int MOST_WITHOUT_GAIN = 16;

    private long leastBehind = Long.MAX_VALUE;
    private long withoutGain;

    /**
     * Returns the first window to run in a batch of its own: {@code due}, or none if the cluster has stopped catching
     * up. It is called before each batch, with the batch's first window.
     */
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
