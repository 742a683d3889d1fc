package dev.windlass.engine.read;

/**
 * Knows how long some kind of request has lately taken, and so when one is late. On a busy cluster all are slow, and repeating them would make it
 * busier. Any thread may use it. Updates race, which an estimate can bear.
 */
final class UsualTime {
    private static final int LATE_AFTER_TIMES = 4;

    /** The average covers the requests of about this long, but no fewer and no more than the numbers below. */
    private static final double REMEMBERED_MILLIS = 200;

    private static final double FEWEST_REMEMBERED = 16;
    private static final double MOST_REMEMBERED = 256;

    private volatile double millis;
    private volatile long notedAt;

    /**
     * Adds a request's time to the average. A request that had to be repeated took as long as it was allowed, and must not raise
     * that allowance by much.
     */
    void note(long begunAt, long now) {
        double usual = millis;
        double weight = Math.clamp((now - notedAt) / REMEMBERED_MILLIS, 1 / MOST_REMEMBERED, 1 / FEWEST_REMEMBERED);
        notedAt = now;
        millis = usual + weight * Math.min(now - begunAt - usual, Math.max(2, usual / 2));
    }

    boolean isAbove(double someMillis) {
        return millis > someMillis;
    }

    long lateAfterMillis(long least) {
        return Math.max(least, (long) (LATE_AFTER_TIMES * millis));
    }
}
