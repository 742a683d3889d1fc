package dev.windlass.text;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for work that was handed to another thread. */
public final class Futures {
    private Futures() {}

    /** Returns a task's result, or throws what it threw, as if it had run on this thread. */
    public static <T> T resultOf(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
