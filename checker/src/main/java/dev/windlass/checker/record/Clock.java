package dev.windlass.checker.record;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The checker's time: the wall clock as the process started, carried on by the monotonic clock. */
public final class Clock {
    private static final long ORIGIN_US = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private static final long POLL_MS = 50;

    private Clock() {}

    public static long nowUs() {
        return ORIGIN_US + System.nanoTime() / 1000;
    }

    public static long nowMs() {
        return nowUs() / 1000;
    }

    public static void sleepUntil(long timeMs) throws InterruptedException {
        Thread.sleep(Math.max(0, timeMs - nowMs()));
    }

    /** Returns whether the condition came true within the limit. */
    public static boolean await(Duration limit, BooleanSupplier condition) throws InterruptedException {
        long deadlineMs = nowMs() + limit.toMillis();
        while (!condition.getAsBoolean()) {
            if (nowMs() > deadlineMs) {
                return false;
            }
            Thread.sleep(POLL_MS);
        }
        return true;
    }
}
