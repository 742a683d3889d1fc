package dev.windlass.engine.platform;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;

/**
 * The fixed computation of {@link Scheduler#doStandardWork}. It computes checksums, which are native code from the
 * first call on, so its time does not depend on what has been compiled.
 */
final class StandardWork {
    private static final int PARTS = 8;
    private static final int CHECKSUMS_PER_PART = 125;

    /** A processor that does the first part within this time is far from slow, and skips the other parts. */
    private static final long QUICK_PART_NANOS = 750_000;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("standard-work").daemon().factory());
    private final CRC32 checksum = new CRC32();
    private final byte[] bytes = new byte[64 << 10];

    CompletableFuture<Long> after(long delayMillis) {
        return CompletableFuture.supplyAsync(this::cpuMicros, task -> {
            var _ = thread.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
        });
    }

    private long cpuMicros() {
        long startCpuNanos = threadCpuNanos();
        long startNanos = System.nanoTime();
        compute(1);
        long partNanos = System.nanoTime() - startNanos;
        if (partNanos <= QUICK_PART_NANOS) {
            return TimeUnit.NANOSECONDS.toMicros(PARTS * partNanos);
        }
        compute(PARTS - 1);
        return TimeUnit.NANOSECONDS.toMicros(threadCpuNanos() - startCpuNanos);
    }

    private void compute(int parts) {
        for (int count = 0; count < parts * CHECKSUMS_PER_PART; count++) {
            checksum.update(bytes);
        }
    }

    private static long threadCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : 0;
    }
}
