package dev.windlass.cluster.metadata;

import java.time.Duration;

/**
 * Judges whether a leader is too slow to keep. ZooKeeper replaces only a silent leader, but one whose packets take a
 * second, or that is paused again and again, holds up every write for as long as it leads.
 *
 * <p>It times one proposal after another, from when it is first seen until it is seen committed. A pause of the process
 * lengthens that time too, with or without proposals.
 */
final class LeaderPace {
    private static final Duration SLOW = Duration.ofMillis(400);
    /** A leader that has been slow for over half of this is too slow. One pause is not enough. */
    private static final Duration PERIOD = Duration.ofSeconds(4);
    /** If all voters are slow, elections only make it worse, so a voter does not often give way. */
    private static final Duration REST = Duration.ofMinutes(1);

    private boolean timing;
    private long timedPosition;
    private long timedSinceMillis;
    private long periodStartMillis;
    private long slowMillis;
    private long restEndMillis = Long.MIN_VALUE;

    /** Takes one look at a leader's progress, and tells whether it should step down. Call it every 100 ms or so. */
    boolean isTooSlow(long nowMillis, long proposed, long committed) {
        if (!timing) {
            timing = true;
            startPeriod(nowMillis);
        } else if (committed < timedPosition) {
            return false;
        } else if (nowMillis - timedSinceMillis > SLOW.toMillis()) {
            slowMillis += nowMillis - timedSinceMillis;
        }
        timedPosition = proposed;
        timedSinceMillis = nowMillis;
        long periodMillis = nowMillis - periodStartMillis;
        if (periodMillis < PERIOD.toMillis()) {
            return false;
        }
        boolean tooSlow = slowMillis > periodMillis / 2 && nowMillis >= restEndMillis;
        if (tooSlow) {
            restEndMillis = nowMillis + REST.toMillis();
        }
        startPeriod(nowMillis);
        return tooSlow;
    }

    /** Forgets what has been timed, because this voter does not lead or could not be replaced. */
    void reset() {
        timing = false;
    }

    private void startPeriod(long nowMillis) {
        periodStartMillis = nowMillis;
        slowMillis = 0;
    }
}
