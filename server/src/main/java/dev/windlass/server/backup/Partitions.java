package dev.windlass.server.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Works through a backup's partitions or watchlists, or an export's files, several at a time, and says how far it has come.
 *
 * @param done the word for a partition that is finished, such as "Copied"
 */
public record Partitions(int atOnce, String done, PrintWriter progress) {
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);

    public interface Task {
        void run(int number) throws IOException;
    }

    public void forEach(Description backup, Task task) throws IOException, InterruptedException {
        forEach(backup.shape().partitions(), "partitions", task);
    }

    public void forEachWatchlist(Description backup, Task task) throws IOException, InterruptedException {
        forEach(backup.savedWatchlists().size(), "watchlists", task);
    }

    /** Runs {@code count} tasks in parallel. The first failure interrupts the other tasks, and is thrown here once they have ended. */
    public void forEach(int count, String things, Task task) throws IOException, InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(atOnce);
        try {
            CompletionService<Integer> tasks = new ExecutorCompletionService<>(threads);
            for (int next = 0; next < count; next++) {
                int number = next;
                var _ = tasks.submit(() -> {
                    task.run(number);
                    return number;
                });
            }
            long reportedNanos = System.nanoTime();
            for (int finished = 1; finished <= count; finished++) {
                tasks.take().get();
                if (System.nanoTime() - reportedNanos > PROGRESS_EVERY.toNanos()) {
                    progress.println(done + " " + finished + " of " + count + " " + things);
                    reportedNanos = System.nanoTime();
                }
            }
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }
}
