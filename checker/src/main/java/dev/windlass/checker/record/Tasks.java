package dev.windlass.checker.record;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** Background clients that run until closed. If one of them failed, so does closing: its history has holes. */
final class Tasks implements AutoCloseable {
    interface Task {
        void run() throws InterruptedException;
    }

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

    void start(Task task) {
        threads.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        });
    }

    /** Starts a task, and returns whether it ended within the limit. */
    boolean finishes(Duration limit, Task task) throws InterruptedException {
        var done = new AtomicBoolean();
        start(() -> {
            task.run();
            done.set(true);
        });
        return Clock.await(limit, done::get);
    }

    void repeat(long pauseMs, Task task) {
        start(() -> {
            while (true) {
                task.run();
                Thread.sleep(pauseMs);
            }
        });
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        if (failure.get() != null) {
            throw new IllegalStateException("a client of the checker failed", failure.get());
        }
    }
}
