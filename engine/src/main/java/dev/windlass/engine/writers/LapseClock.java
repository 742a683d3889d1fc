package dev.windlass.engine.writers;

import dev.windlass.engine.protocol.Retries;
import java.util.function.LongSupplier;

/**
 * The clock by which writers lapse. It stands still while the cluster is deaf to them. Afterwards it owes them as long again, up to one
 * detour: by then a client has paused or met a node that was gone, and needs that long to be back.
 */
final class LapseClock {
    /** A longer step means that this process was paused. */
    private static final long LONGEST_STEP_MILLIS = 500;

    private final LongSupplier monotonicMillis;
    private long time;
    private long steppedAt;
    private long owedMillis;

    /** {@code deafMillis} is how long the cluster has been deaf until now. */
    LapseClock(LongSupplier monotonicMillis, long deafMillis) {
        this.monotonicMillis = monotonicMillis;
        this.steppedAt = monotonicMillis.getAsLong();
        this.owedMillis = Math.clamp(deafMillis, 0, Retries.DETOUR_MILLIS);
    }

    /** Takes in whether the cluster has been hearing since the last step. */
    void step(boolean hearing) {
        long millis = sinceStep();
        steppedAt += millis;
        if (hearing && millis <= LONGEST_STEP_MILLIS) {
            time += millis;
            owedMillis = Math.max(0, owedMillis - millis);
        } else {
            owedMillis = Math.min(owedMillis + millis, Retries.DETOUR_MILLIS);
        }
    }

    /** Starts afresh, when there is nobody to whom the cluster may have been deaf. */
    void settle() {
        steppedAt = monotonicMillis.getAsLong();
        owedMillis = 0;
    }

    /** Tells whether nobody may lapse yet, whatever the time. */
    boolean owesTime() {
        return owedMillis > 0;
    }

    long time() {
        return time;
    }

    /** Returns the time for a call that comes now, so that the next step does not age it by time from before it. */
    long stamp() {
        return time + Math.min(sinceStep(), LONGEST_STEP_MILLIS);
    }

    private long sinceStep() {
        return monotonicMillis.getAsLong() - steppedAt;
    }
}
