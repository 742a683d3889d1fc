package dev.windlass.engine.platform;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real time, with fibers as virtual threads that hold one lock while it is their turn. */
public final class ThreadScheduler implements Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);
    private static final int INTERNAL_ERROR_STATUS = 70;

    /** Threads beyond the cores, so that a short query does not queue behind the steps of a loop. */
    private static final int SPARE_THREADS = 2;

    /** A checksum is native code from the first call on, so its time does not depend on what has been compiled. */
    private static final int STANDARD_WORK_CHECKSUMS = 1_000;

    private static final int STANDARD_WORK_BYTES = 64 << 10;

    private final ReentrantLock turn = new ReentrantLock();
    private final RandomGenerator random = new SplittableRandom();
    private final long startNanos = System.nanoTime();
    private final ExecutorService computeThreads;
    private final ExecutorService standardWorkThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("standard-work").daemon().factory());
    private final CRC32 checksum = new CRC32();
    private final int cores;

    public ThreadScheduler(int cores) {
        this.cores = cores;
        // Platform threads, because the operating system pre-empts them: a long step cannot starve a heartbeat.
        this.computeThreads = Executors.newFixedThreadPool(
                cores + SPARE_THREADS,
                Thread.ofPlatform().name("compute-", 0).daemon().factory());
    }

    @Override
    public long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void spawn(Runnable fiber) {
        Thread.startVirtualThread(() -> {
            turn.lock();
            runAndUnlock(fiber);
        });
    }

    @Override
    public void runInTurn(Runnable task) {
        if (!turn.isHeldByCurrentThread() && turn.tryLock()) {
            runAndUnlock(task);
        } else {
            spawn(task);
        }
    }

    @Override
    public void park(CompletableFuture<?> wake) {
        turn.unlock();
        try {
            wake.handle((_, _) -> true).join();
        } finally {
            turn.lock();
        }
    }

    @Override
    public CompletableFuture<Void> timer(long delayMillis) {
        return new CompletableFuture<Void>().completeOnTimeout(null, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Void> compute(Runnable work) {
        return CompletableFuture.runAsync(work, computeThreads);
    }

    @Override
    public CompletableFuture<Void> doStandardWork() {
        return CompletableFuture.runAsync(
                () -> {
                    byte[] bytes = new byte[STANDARD_WORK_BYTES];
                    for (int count = 0; count < STANDARD_WORK_CHECKSUMS; count++) {
                        checksum.update(bytes);
                    }
                },
                standardWorkThread);
    }

    @Override
    public int cores() {
        return cores;
    }

    private void runAndUnlock(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            // The node's state is now unknown. Dying is a fault that the cluster is built to survive.
            LOG.error("Stopping this node: {}", e.getMessage(), e);
            Runtime.getRuntime().halt(INTERNAL_ERROR_STATUS);
        } finally {
            turn.unlock();
        }
    }
}
