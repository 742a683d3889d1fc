package dev.windlass.engine.local;

import dev.windlass.engine.loop.Threads;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The calling thread, joined by the JVM's common pool if {@code count} is over one. */
record PoolThreads(int count) implements Threads {
    @Override
    public void run(int copies, Runnable task) {
        CompletableFuture<?>[] others = new CompletableFuture<?>[copies - 1];
        Arrays.setAll(others, _ -> CompletableFuture.runAsync(task));
        CompletableFuture<Void> own = CompletableFuture.runAsync(task, Runnable::run);
        try {
            CompletableFuture.allOf(own, CompletableFuture.allOf(others)).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
