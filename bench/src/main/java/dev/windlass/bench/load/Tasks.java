package dev.windlass.bench.load;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A bounded number of concurrent tasks. The first to fail stops the others, and its failure reaches the owner. */
public final class Tasks implements AutoCloseable {
    private final ExecutorService threads;
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private final int limit;
    private final Semaphore room;

    /** Work that may block. */
    public interface Task {
        void run() throws InterruptedException;
    }

    public Tasks(int limit) {
        this(limit, Thread.ofPlatform().daemon());
    }

    Tasks(int limit, Thread.Builder kind) {
        this.threads = Executors.newCachedThreadPool(kind.factory());
        this.limit = limit;
        this.room = new Semaphore(limit);
    }

    /** Starts a task, after waiting for room. */
    public void start(Task task) throws InterruptedException {
        room.acquire();
        synchronized (this) {
            throwAnyFailure();
            threads.execute(() -> run(task));
        }
    }

    public void awaitAll() throws InterruptedException {
        room.acquire(limit);
        room.release(limit);
        throwAnyFailure();
    }

    @Override
    public synchronized void close() {
        failure.compareAndSet(null, new CancellationException());
        threads.shutdownNow();
    }

    private void run(Task task) {
        try {
            task.run();
        } catch (InterruptedException e) {
            close();
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
            close();
        } finally {
            room.release();
        }
    }

    public void throwAnyFailure() {
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
