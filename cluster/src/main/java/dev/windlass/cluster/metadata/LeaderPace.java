package dev.windlass.cluster.metadata;

import java.time.Duration;

/**
 * Judges whether a leader is too slow to keep. ZooKeeper replaces only a silent leader, but one whose packets take a
 * second, or that is paused again and again, holds up every write for as long as it leads.
 *
 * <p>It times one proposal after another, from when it is first seen until it is seen committed. A pause of the process
 * lengthens that time too, with or without proposals.
 *
 * <p>If all voters are slow, each successor would find the same, and elections only make it worse. So a leader does not
 * time itself in its first minute, nor after that for as long as its process has been short of CPU without a break. The
 * coordinator, which compares the nodes, can find it slow at any time.
 */
final class LeaderPace {
    private static final Duration SLOW = Duration.ofMillis(400);
    /**
     * A leader steps down once its slow time exceeds its other time by this much. It takes more than one pause to reach
     * that.
     */
    private static final Duration MAX_DEBT = Duration.ofMillis(2_500);
    /** The least time between two step-downs of one voter. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final Patience patience;
    private volatile long firstMinuteEndMillis = Long.MIN_VALUE;
    private boolean timesItself;
    private boolean timing;
    private long timedPosition;
    private long timedSinceMillis;
    private long debtMillis;
    private long restEndMillis = Long.MIN_VALUE;

    LeaderPace(Patience patience) {
        this.patience = patience;
    }

    void noteElection(long nowMillis) {
        firstMinuteEndMillis = nowMillis + patience.millis(REST);
    }

    /** Takes one look at a leader's progress, and tells whether it should step down. Call it every 100 ms or so. */
    boolean isTooSlow(boolean nodeIsSlow, long nowMillis, long proposed, long committed) {
        if (!timesItself && nowMillis >= firstMinuteEndMillis && !patience.isStarved()) {
            timesItself = true;
        }
        boolean tooSlow = nodeIsSlow || (timesItself && hasRunUpDebt(nowMillis, proposed, committed));
        if (!tooSlow || nowMillis < restEndMillis) {
            return false;
        }
        restEndMillis = nowMillis + patience.millis(REST);
        return true;
    }

    private boolean hasRunUpDebt(long nowMillis, long proposed, long committed) {
        if (timing && committed < timedPosition) {
            return false;
        }
        long tookMillis = timing ? nowMillis - timedSinceMillis : 0;
        debtMillis = Math.clamp(
                debtMillis + (tookMillis > patience.millis(SLOW) ? tookMillis : -tookMillis),
                0,
                patience.millis(MAX_DEBT));
        timing = true;
        timedPosition = proposed;
        timedSinceMillis = nowMillis;
        return debtMillis >= patience.millis(MAX_DEBT);
    }

    /** Forgets what has been timed, because this voter does not lead or could not be replaced. */
    void reset() {
        timesItself = false;
        timing = false;
        debtMillis = 0;
    }
}
