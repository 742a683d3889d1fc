package dev.windlass.engine.protocol;

import dev.windlass.engine.health.Timeout;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Follows readings of a wall clock, but believes a jump against the monotonic clock only once it has lasted: for as long as
 * the jump itself, or for five minutes. Until then the true time may be the old one or the new one.
 */
public final class SteadyClock {
    /** The least step that counts as a jump. Smaller ones are a clock being tuned, or a message being delayed. */
    private static final long JUMP_MILLIS = 1_000;

    private static final long LONGEST_DOUBT_MILLIS = Duration.ofMinutes(5).toMillis();

    private final LongSupplier monotonicMillis;
    private final Timeout sinceStep;
    private long believedOffset;
    private long readOffset;

    public SteadyClock(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
        this.sinceStep = new Timeout(monotonicMillis);
    }

    /** Takes a reading of the wall clock. The first is believed at once. */
    public void read(long wallMillis) {
        long offset = wallMillis - monotonicMillis.getAsLong();
        if (!sinceStep.isRunning()) {
            believedOffset = offset;
        }
        if (!sinceStep.isRunning() || Math.abs(offset - readOffset) >= JUMP_MILLIS) {
            sinceStep.restart();
        }
        readOffset = offset;
        noteSteadyFor(sinceStep.elapsed());
    }

    /** Notes for how long the clock that was last read is known to have run without a jump. */
    public void noteSteadyFor(long millis) {
        long jump = Math.abs(jumpMillis());
        if (jump < JUMP_MILLIS || millis >= Math.min(jump, LONGEST_DOUBT_MILLIS)) {
            believedOffset = readOffset;
        }
    }

    /** Returns the time as if there had been no jump. */
    public long time() {
        return monotonicMillis.getAsLong() + believedOffset;
    }

    /**
     * Returns how far the readings are ahead of {@link #time}, which is 0 unless there is a jump that is not believed
     * yet.
     */
    public long jumpMillis() {
        return readOffset - believedOffset;
    }

    /** Returns the later of the old time and the new one. */
    public long latestTime() {
        return time() + Math.max(0, jumpMillis());
    }
}
