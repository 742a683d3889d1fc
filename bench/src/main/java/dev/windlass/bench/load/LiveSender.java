package dev.windlass.bench.load;

import dev.windlass.bench.http.RequestFailure;
import dev.windlass.client.Batch;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Sends each batch when it is due, through the Java client, as a user's program would. */
public record LiveSender(WindlassClient client, Batches batches) {
    /** Bounds the client's memory in an outage. A batch that waits for room is still timed from when it was due. */
    private static final int IN_FLIGHT = 1_024;

    /**
     * What became of a batch. Its moments are those of {@link System#nanoTime}.
     *
     * @param late the positions in the window of the links that were late
     */
    public record Outcome(Plan.Window window, long dueNanos, long answeredNanos, int accepted, List<Integer> late) {}

    public List<Outcome> run() throws InterruptedException {
        List<Future<Outcome>> sent = new ArrayList<>();
        Semaphore room = new Semaphore(IN_FLIGHT);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (Plan.Window window : batches.plan().measured()) {
                for (int number = 0; number < batches.count(window); number++) {
                    Batch batch = batches.makeForClient(window, number);
                    int first = number * batches.linksPerBatch();
                    long dueNanos = WallClock.sleepUntil(batches.dueMs(window, number));
                    room.acquire();
                    sent.add(threads.submit(() -> {
                        try {
                            return send(window, first, batch, dueNanos);
                        } finally {
                            room.release();
                        }
                    }));
                }
            }
            List<Outcome> outcomes = new ArrayList<>();
            for (Future<Outcome> outcome : sent) {
                outcomes.add(outcome.get());
            }
            return outcomes;
        } catch (ExecutionException e) {
            throw new RequestFailure(String.valueOf(e.getMessage()));
        } finally {
            threads.shutdownNow();
        }
    }

    private Outcome send(Plan.Window window, int firstPosition, Batch batch, long dueNanos) {
        Verdict verdict = client.send(batch);
        long answeredNanos = System.nanoTime();
        List<Integer> late = new ArrayList<>();
        for (Verdict.Rejection rejection : verdict.rejected()) {
            if (!rejection.reason().equals("late")) {
                throw new RequestFailure("batch " + batch.key() + " has a link that is " + rejection.reason());
            }
            late.add(firstPosition + rejection.index());
        }
        return new Outcome(window, dueNanos, answeredNanos, verdict.accepted(), late);
    }
}
