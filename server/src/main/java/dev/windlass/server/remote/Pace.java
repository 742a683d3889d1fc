package dev.windlass.server.remote;

import java.time.Duration;

/**
 * How many batches may be under way. They share one line, so more than it carries only makes each take longer, until all look
 * silent and start again. The number doubles with each round of quick verdicts, and falls with each slow one.
 */
final class Pace {
    /** Half the time after which a client gives up on a silent request. */
    private static final Duration QUICK = Duration.ofSeconds(2);

    private final int most;
    private int allowed = 1;

    Pace(int most) {
        this.most = most;
    }

    synchronized int allowed() {
        return allowed;
    }

    /** @param underWay how many were allowed when the batch started, so that one slow round does not count many times */
    synchronized void note(Duration taken, int underWay) {
        if (taken.compareTo(QUICK) > 0) {
            allowed = Math.clamp(underWay * QUICK.toMillis() / taken.toMillis(), 1, allowed);
        } else if (allowed < Math.min(most, 2 * underWay)) {
            allowed++;
        }
    }
}
