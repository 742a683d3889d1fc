package dev.windlass.engine.protocol;

import java.util.function.LongSupplier;

/**
 * An upper bound on the cluster's time, from the times in directives. A delayed message, to this node or to the
 * coordinator, only ever makes that time too early. On a congested network the delay grows in steps too small to count
 * as a jump, so the bound moves towards an earlier time only slowly.
 */
final class LatestTime {
    private static final int MILLIS_PER_MILLI_LOST = 50;

    /** The longest delay of directives that is allowed for. A node whose messages take longer is out of contact. */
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
