package dev.windlass.engine.platform;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Scheduler} of a real node. Fibers are virtual threads, and each holds one shared lock while it runs. */
public final class ThreadScheduler implements Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);
    private static final int INTERNAL_ERROR_STATUS = 70;

    /** The exit status that tells a supervisor that starting the node again will not help. */
    private static final int STAY_DOWN_STATUS = 78;

    /**
     * How many more threads there are than cores. A superstep may occupy one for each core, and the queries to its
     * partitions wait meanwhile.
     */
    private static final int SPARE_THREADS = 2;

    private final ReentrantLock turn = new ReentrantLock();
    private final FiberThread fiberThread = new FiberThread();
    private final RandomGenerator random = new SplittableRandom();
    private final long startNanos = System.nanoTime();
    private final Executor computeThreads;
    private final ComputePool queryThreads;
    private final Semaphore longQueries;
    private final StandardWork standardWork = new StandardWork();
    private final Naps naps = new Naps();
    private final int cores;

    public ThreadScheduler(int cores) {
        this.cores = cores;
        this.computeThreads = new ComputePool("compute-", cores + SPARE_THREADS);
        this.queryThreads = new ComputePool("query-", cores + SPARE_THREADS);
        this.longQueries = new Semaphore(cores, /* fair= */ true);
    }

    @Override
    public long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(monotonicNanos());
    }

    @Override
    public long monotonicNanos() {
        return System.nanoTime() - startNanos;
    }

    @Override
    public long uptimeMillis() {
        return monotonicMillis();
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
        fiberThread.start(() -> runWhenFree(fiber));
    }

    @Override
    public void spawnComputing(Runnable fiber) {
        Thread.ofPlatform().name("compute-fiber").daemon().start(() -> runWhenFree(fiber));
    }

    @Override
    public void runInTurn(Runnable task) {
        if (!isInTurn() && turn.tryLock()) {
            runAndUnlock(task);
        } else {
            spawn(task);
        }
    }

    @Override
    public boolean isInTurn() {
        return turn.isHeldByCurrentThread();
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
        return fiberThread.timer(delayMillis);
    }

    @Override
    public CompletableFuture<Void> compute(Runnable work) {
        return CompletableFuture.runAsync(work, computeThreads);
    }

    @Override
    public void computeQuery(Runnable query) {
        queryThreads.execute(query);
    }

    @Override
    public Runnable stepAsideInQuery() {
        Runnable rejoin = queryThreads.leaveOutCurrentThread();
        longQueries.acquireUninterruptibly();
        return () -> {
            longQueries.release();
            rejoin.run();
        };
    }

    @Override
    public CompletableFuture<Long> doStandardWork(long delayMillis) {
        return standardWork.after(delayMillis);
    }

    /**
     * Runs copies of some work. A fiber with a platform thread runs one copy itself, so that small work need not wait
     * for another thread to wake.
     */
    @Override
    public CompletableFuture<Void> computeAndWait(int copies, Runnable work) {
        if (Thread.currentThread().isVirtual()) {
            return Scheduler.super.computeAndWait(copies, work);
        }
        turn.unlock();
        try {
            // The phaser counts the threads at work: the caller, and each pool thread that starts before the work is
            // over.
            Phaser working = new Phaser(1);
            CompletableFuture<Void> outcome = new CompletableFuture<>();
            for (int copy = 1; copy < copies; copy++) {
                computeThreads.execute(() -> {
                    if (working.register() >= 0) {
                        runCopy(work, outcome, working);
                    }
                });
            }
            runCopy(work, outcome, working);
            working.awaitAdvance(0);
            outcome.complete(null);
            return outcome;
        } finally {
            turn.lock();
        }
    }

    @Override
    public CompletableFuture<Long> nap(int count, long millis) {
        return naps.take(count, millis);
    }

    @Override
    public int crowding() {
        return Crowding.factorOfProcess();
    }

    @Override
    public void followPulse(Pulse.Listener listener) {
        Pulse.add(listener);
    }

    @Override
    public int cores() {
        return cores;
    }

    /** Runs one copy. The last thread to finish terminates the phaser, so that copies which start later do nothing. */
    private static void runCopy(Runnable work, CompletableFuture<Void> outcome, Phaser working) {
        try {
            work.run();
        } catch (RuntimeException | Error e) {
            outcome.completeExceptionally(e);
        } finally {
            working.arriveAndDeregister();
        }
    }

    private void runWhenFree(Runnable fiber) {
        turn.lock();
        runAndUnlock(fiber);
    }

    private void runAndUnlock(Runnable task) {
        try {
            task.run();
        } catch (DataLoss loss) {
            LOG.error("Stopping this node: {}", loss.getMessage());
            Runtime.getRuntime().halt(STAY_DOWN_STATUS);
        } catch (RuntimeException | Error e) {
            // The node's state is now unknown. Dying is a fault that the cluster is built to survive.
            LOG.error("Stopping this node: {}", e.getMessage(), e);
            Runtime.getRuntime().halt(INTERNAL_ERROR_STATUS);
        } finally {
            turn.unlock();
        }
    }
}
