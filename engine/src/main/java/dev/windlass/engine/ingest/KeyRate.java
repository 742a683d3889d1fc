package dev.windlass.engine.ingest;

import java.util.function.LongSupplier;

/**
 * Limits the new idempotency keys that a node takes, with a token bucket. A limit on their number would stay reached
 * for as long as keys are kept, whereas this one lets go as soon as a flood ends.
 *
 * <p>The larger a batch, the further it may empty the bucket. So a flood of small batches leaves tokens for larger
 * ones.
 */
final class KeyRate {
    /** Batches of one record may use up this many seconds' worth of keys in a burst. */
    private static final int BURST_SECONDS = 60;

    /** Each doubling of a batch's size allows this many more seconds' worth of keys in a burst. */
    private static final int SECONDS_PER_DOUBLING = 4;

    private final LongSupplier monotonicMillis;
    private final long perSecond;
    private long updatedAt;

    /** How far the bucket is from full, in thousandths of a key. */
    private long taken;

    KeyRate(LongSupplier monotonicMillis, long perSecond) {
        this.monotonicMillis = monotonicMillis;
        this.perSecond = perSecond;
        this.updatedAt = monotonicMillis.getAsLong();
    }

    long perSecond() {
        return perSecond;
    }

    boolean allows(long records) {
        long now = monotonicMillis.getAsLong();
        taken = Math.max(0, taken - (now - updatedAt) * perSecond);
        updatedAt = now;
        int doublings = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, records));
        return taken < (BURST_SECONDS + doublings * SECONDS_PER_DOUBLING) * 1_000L * perSecond;
    }

    void take() {
        taken += 1_000;
    }
}
