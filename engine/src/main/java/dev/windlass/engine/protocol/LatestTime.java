package dev.windlass.engine.protocol;

import java.util.function.LongSupplier;

/**
 * The latest that the cluster's time may be, by what directives say. Delayed messages only ever make that too early, also those that
 * the coordinator has had from the voters. On a congested line the delay grows in steps too small to count as a jump, so an earlier
 * time is followed only slowly.
 */
final class LatestTime {
    private static final int MILLIS_PER_MILLI_LOST = 50;

    /** A node whose messages take longer is out of contact. */
    private static final long MAX_DELAY_MILLIS = 10_000;

    private final LongSupplier monotonicMillis;
    private final SteadyClock heard;
    private long peakTime = Long.MIN_VALUE / 2;
    private long peakAt;

    LatestTime(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
        this.heard = new SteadyClock(monotonicMillis);
    }

    void read(long time) {
        heard.read(time);
        if (heard.time() >= byPeak() || heard.time() < byPeak() - MAX_DELAY_MILLIS) {
            peakTime = heard.time();
            peakAt = monotonicMillis.getAsLong();
        }
    }

    long time() {
        return Math.max(heard.latestTime(), byPeak());
    }

    private long byPeak() {
        long elapsedMillis = monotonicMillis.getAsLong() - peakAt;
        return peakTime + elapsedMillis - elapsedMillis / MILLIS_PER_MILLI_LOST;
    }
}
