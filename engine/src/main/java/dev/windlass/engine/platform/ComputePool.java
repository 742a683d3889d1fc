package dev.windlass.engine.platform;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A pool with a fixed number of working threads, which adds one for each that is waiting for a monitor. A job's step
 * holds its partition's state for as long as it likes, and the tasks that wait for such states would otherwise leave no
 * thread for ingest.
 *
 * <p>They are platform threads, because the operating system pre-empts them: a long step cannot starve a heartbeat.
 */
final class ComputePool implements Executor {
    private static final Executor SOON = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

    private final int size;
    private final ThreadPoolExecutor pool;
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final Set<Thread> leftOut = ConcurrentHashMap.newKeySet();
    private final AtomicInteger unfinished = new AtomicInteger();
    private final AtomicBoolean isReviewDue = new AtomicBoolean();

    ComputePool(String name, int size) {
        this.size = size;
        var factory = Thread.ofPlatform().name(name, 0).daemon().factory();
        // The queue has no limit, so the pool never grows past its core size. Threads beyond it end once they are idle.
        // It wakes a thread for each task at once. With a LinkedBlockingQueue, each thread would wake the next.
        this.pool = new ThreadPoolExecutor(
                size,
                Integer.MAX_VALUE,
                1,
                TimeUnit.SECONDS,
                new LinkedTransferQueue<>(),
                worker -> factory.newThread(() -> work(worker)));
    }

    @Override
    public void execute(Runnable task) {
        boolean mayWait = unfinished.incrementAndGet() > size;
        pool.execute(() -> {
            try {
                task.run();
            } finally {
                unfinished.decrementAndGet();
            }
        });
        if (mayWait) {
            reviewSoon();
        }
    }

    /** Stops counting the calling thread as one of the pool's, until the returned task is run. */
    Runnable leaveOutCurrentThread() {
        Thread current = Thread.currentThread();
        leftOut.add(current);
        reviewSoon();
        return () -> leftOut.remove(current);
    }

    private void work(Runnable worker) {
        threads.add(Thread.currentThread());
        try {
            worker.run();
        } finally {
            threads.remove(Thread.currentThread());
        }
    }

    private void reviewSoon() {
        if (!isReviewDue.get() && isReviewDue.compareAndSet(false, true)) {
            SOON.execute(this::review);
        }
    }

    private void review() {
        isReviewDue.set(false);
        int wanted = size
                + (int) threads.stream()
                        .filter(thread -> thread.getState() == Thread.State.BLOCKED || leftOut.contains(thread))
                        .count();
        boolean isQueued = !pool.getQueue().isEmpty();
        if (wanted < pool.getCorePoolSize() || (isQueued && wanted > pool.getCorePoolSize())) {
            pool.setCorePoolSize(wanted);
        }
        if (isQueued || pool.getCorePoolSize() > size) {
            reviewSoon();
        }
    }
}
