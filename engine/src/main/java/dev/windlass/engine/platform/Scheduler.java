package dev.windlass.engine.platform;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One node's clocks, randomness and threads.
 *
 * <p>The engine is written as <em>fibers</em>: threads of blocking code, of which at most one on a node runs at a time.
 * That one <em>has the turn</em>, and keeps it until it ends or calls {@link #park}. So fibers share state without
 * locks. Each fiber has a {@link Thread} of its own.
 */
public interface Scheduler {
    /** Milliseconds since an arbitrary start. Never moves back, and keeps running while the process is paused. */
    long monotonicMillis();

    /** The same clock in nanoseconds, for adding up short times. */
    default long monotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(monotonicMillis());
    }

    /** Milliseconds since this node began to start, or 0 if it starts with its engine. */
    default long uptimeMillis() {
        return 0;
    }

    /** Milliseconds since 1970 by this node's clock, which may be wrong and may jump. */
    long wallMillis();

    /** Returns a source of randomness, for use on fibers only. */
    RandomGenerator random();

    /** Starts a fiber, which first runs some time after this call has returned. */
    void spawn(Runnable fiber);

    /** Starts a fiber that computes often. It may get a platform thread, on which it can do that work itself. */
    default void spawnComputing(Runnable fiber) {
        spawn(fiber);
    }

    /**
     * Runs a task that never parks, while no fiber runs. That may be on the calling thread and before this call
     * returns, which saves waking another thread.
     */
    default void runInTurn(Runnable task) {
        spawn(task);
    }

    /**
     * Tells whether the calling thread is known to be the one that may run now, as a fiber or in {@link #runInTurn}.
     */
    default boolean isInTurn() {
        return false;
    }

    /** Lets other fibers run until {@code wake} has completed, normally or not. */
    void park(CompletableFuture<?> wake);

    /** Returns a future that completes after a delay. Completing or cancelling it earlier frees the timer. */
    CompletableFuture<Void> timer(long delayMillis);

    /**
     * Runs {@code work}, which never parks, on another thread, in parallel with the fibers. The future fails with
     * whatever it throws.
     */
    CompletableFuture<Void> compute(Runnable work);

    /** Like {@link #compute}, for a query: it neither queues behind other work nor takes a thread from it. */
    default void computeQuery(Runnable query) {
        var _ = compute(query);
    }

    /**
     * Lets other queries use the calling thread's place in the pool, because its query has turned out long. It waits
     * while each core has such a query. The caller runs the result when its query has ended.
     */
    default Runnable stepAsideInQuery() {
        return () -> {};
    }

    /**
     * After a delay, runs a fixed computation of a few milliseconds, by which nodes' speeds are compared. It runs on
     * another thread, and queues behind no other work. The result is the CPU time that it used in microseconds, or 0 if
     * that cannot be measured.
     */
    CompletableFuture<Long> doStandardWork(long delayMillis);

    /**
     * Sleeps {@code count} times in a row, on a thread that queues behind no other work. The result is by how many
     * microseconds the sleeps have ended late in all.
     */
    CompletableFuture<Long> nap(int count, long millis);

    /**
     * Lets other fibers run while copies of {@code work} run, and returns their completed future. The copies must share
     * one pool of work, because those that have not started when another ends may never run.
     */
    default CompletableFuture<Void> computeAndWait(int copies, Runnable work) {
        CompletableFuture<?>[] running = new CompletableFuture<?>[copies];
        Arrays.setAll(running, _ -> compute(work));
        CompletableFuture<Void> all = CompletableFuture.allOf(running);
        park(all);
        return all;
    }

    /** Tells a listener of every beat of this process's {@link Pulse}, on the pulse's own thread. */
    void followPulse(Pulse.Listener listener);

    /**
     * Returns by how many times to stretch polls and retries because this process is short of CPU: see
     * {@link Crowding}.
     */
    default int crowding() {
        return 1;
    }

    /** Returns how many calls of {@link #compute} can usefully run at once. */
    int cores();
}
