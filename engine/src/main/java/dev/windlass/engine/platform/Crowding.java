package dev.windlass.engine.platform;

import java.time.Duration;
import java.util.Arrays;

/**
 * Spaces out polls and retries while every thread of this process queues for a core, as its {@link Pulse} shows.
 *
 * <p>Those cost the same each second, however little of the second a process gets. So they would crowd out the very work that they wait for.
 */
public final class Crowding {
    /**
     * Pauses are stretched by one more factor for each this much delay in getting a core, and so not below twice this.
     * A busy machine that keeps up lets a thread run within a few milliseconds.
     */
    private static final long DELAY_PER_FACTOR_MILLIS = 25;

    private static final int MAX_FACTOR = 8;

    /**
     * Most of the last so many beats of the {@link Pulse} must be late, so that neither a pause nor a short burst of
     * work counts.
     */
    private static final int BEATS = 7;

    private final long[] delays = new long[BEATS];
    private int next;
    private volatile int factor = 1;

    private static final class OfProcess {
        static final Crowding WATCH = new Crowding();

        static {
            Pulse.add((_, lateMillis) -> WATCH.note(lateMillis));
        }
    }

    /** Returns by how many times this process stretches its polls and retries. Any thread may call this. */
    public static int factorOfProcess() {
        return OfProcess.WATCH.factor;
    }

    public static Duration stretch(Duration usual) {
        return Duration.ofNanos(usual.toNanos() * factorOfProcess());
    }

    /** Takes in how late a beat was, and returns the factor from now on. */
    int note(long lateMillis) {
        delays[next] = lateMillis;
        next = (next + 1) % BEATS;
        long[] sorted = delays.clone();
        Arrays.sort(sorted);
        factor = Math.clamp(sorted[BEATS / 2] / DELAY_PER_FACTOR_MILLIS, 1, MAX_FACTOR);
        return factor;
    }
}
