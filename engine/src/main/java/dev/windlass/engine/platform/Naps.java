package dev.windlass.engine.platform;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The sleeps of {@link Scheduler#nap}, on a thread that does nothing else. */
final class Naps {
    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("naps").daemon().factory());

    CompletableFuture<Long> take(int count, long millis) {
        return CompletableFuture.supplyAsync(() -> lateMicros(count, TimeUnit.MILLISECONDS.toNanos(millis)), thread);
    }

    private static long lateMicros(int count, long nanos) {
        long lateNanos = 0;
        for (int nap = 0; nap < count; nap++) {
            long dueAt = System.nanoTime() + nanos;
            LockSupport.parkNanos(nanos);
            lateNanos += Math.max(0, System.nanoTime() - dueAt);
        }
        return TimeUnit.NANOSECONDS.toMicros(lateNanos);
    }
}
