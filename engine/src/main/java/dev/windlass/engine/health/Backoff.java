package dev.windlass.engine.health;

import java.util.function.LongSupplier;

/**
 * A wait that doubles with each failure, up to a limit, and starts afresh after a time without failures. Times are in
 * the unit of its clock.
 */
public final class Backoff {
    /** A time without failures so long that only {@link #reset} starts afresh. */
    public static final long NEVER_FORGETS = Long.MAX_VALUE;

    private final long first;
    private final long max;
    private final long calm;
    private final Timeout sinceFailure;
    private long earned;

    /**
     * {@code calm} is the time without failures after which the wait starts afresh. It counts from the end of the last
     * wait, since no failure can happen during a wait.
     */
    public Backoff(LongSupplier clock, long first, long max, long calm) {
        this.first = first;
        this.max = max;
        this.calm = calm;
        this.sinceFailure = new Timeout(clock);
    }

    /** Notes a failure, and returns the wait that it has earned. */
    public long fail() {
        earned = next();
        sinceFailure.restart();
        return earned;
    }

    /** Returns the wait that a failure would earn now. */
    public long next() {
        boolean remembered = sinceFailure.isRunning() && sinceFailure.elapsed() - earned <= calm;
        return remembered ? Math.min(2 * earned, max) : first;
    }

    /** Tells whether the wait that the last failure earned is still going on. */
    public boolean isWaiting() {
        return sinceFailure.isWithin(earned);
    }

    public void reset() {
        sinceFailure.stop();
    }
}
