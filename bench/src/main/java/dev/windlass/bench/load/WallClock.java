package dev.windlass.bench.load;

import java.time.Duration;
import java.time.Instant;

/** Waits for moments that several machines have agreed on. */
public final class WallClock {
    private WallClock() {}

    /** Sleeps until a time, unless it has passed, and returns what {@link System#nanoTime} read at that time. */
    public static long sleepUntil(long timeMs) throws InterruptedException {
        Duration left = Duration.between(Instant.now(), Instant.ofEpochMilli(timeMs));
        long dueNanos = System.nanoTime() + left.toNanos();
        Thread.sleep(left);
        return dueNanos;
    }
}
