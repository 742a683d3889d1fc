package dev.windlass.engine.read;

/**
 * Knows how long some kind of request has lately taken, and so when one is late. On a busy cluster all are slow, and repeating them would make it
 * busier. Any thread may use it. Updates race, which an estimate can bear.
 */
final class UsualTime {
    private static final int LATE_AFTER_TIMES = 4;

    /** It remembers the requests of about so long, but within these numbers. */
    private static final double REMEMBERED_MILLIS = 200;

    private static final double FEWEST_REMEMBERED = 16;
    private static final double MOST_REMEMBERED = 256;

    private volatile double millis;
    private volatile long notedAt;

    /** One that was repeated took the time that it was given, and must not raise that time by much in its turn. */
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
