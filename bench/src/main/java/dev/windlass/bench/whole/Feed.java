package dev.windlass.bench.whole;

import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.http.WriterCalls;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.load.WallClock;
import dev.windlass.bench.load.WindowMarks;
import dev.windlass.client.Batch;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;

/** Sends a share of the live links through the Java client as a named writer, each batch when it is due. */
record Feed(WindlassClient client, Schedule schedule, long firstWindow, Share share) implements WriterCalls {
    /** Bounds the client's memory in an outage. A batch that waits for room is still timed from when it was due. */
    private static final int IN_FLIGHT = 256;

    /** The writer's time-out is long: if it lapsed, links could be late, and the expected graph would be unknown. */
    private static final Duration WRITER_TIMEOUT = Duration.ofMinutes(5);

    /** A batch that has its verdict. Its moments are those of {@link System#nanoTime}. */
    record Sent(int step, int links, long dueNanos, long answeredNanos) {}

    /** A batch, and the time of its last link. */
    private record Due(Batch batch, int links, long timeMs) {}

    private interface Batches {
        Due of(int step, int number);
    }

    List<Sent> sendBlocks() throws InterruptedException {
        int size = schedule.load().batch();
        return send(step -> Math.ceilDiv(schedule.links(step), size), (step, number) -> {
            Links links = Links.ofStep(schedule, firstWindow, step);
            long from = (long) number * size;
            long until = Math.min(from + size, links.count());
            return new Due(links.batch(from, until), (int) (until - from), links.timeMs(until - 1));
        });
    }

    List<Sent> sendLogins() throws InterruptedException {
        Logins logins = schedule.load().logins();
        long windowMs = schedule.load().windowMs();
        int batches = logins.batchesInWindow();
        return batches == 0
                ? List.of()
                : send(_ -> batches, (step, number) -> {
                    long timeMs = (firstWindow + step) * windowMs + number * windowMs / batches;
                    return new Due(
                            logins.batch(firstWindow + step, number, timeMs), logins.linksInBatch(number), timeMs);
                });
    }

    private List<Sent> send(IntUnaryOperator batchesInStep, Batches batches) throws InterruptedException {
        Map<Long, Integer> ownBatches = new TreeMap<>();
        for (int step = 0; step < schedule.steps(); step++) {
            ownBatches.put(
                    (firstWindow + step) * schedule.load().windowMs(), share.countOf(batchesInStep.applyAsInt(step)));
        }
        WindowMarks marks = new WindowMarks(this, ownBatches);
        Queue<Sent> sent = new ConcurrentLinkedQueue<>();
        try (Tasks tasks = new Tasks(IN_FLIGHT)) {
            marks.register();
            tasks.start(marks::run);
            for (int next = 0; next < schedule.steps(); next++) {
                int step = next;
                for (int number = share.index(); number < batchesInStep.applyAsInt(step); number += share.of()) {
                    Due due = batches.of(step, number);
                    Batch batch = due.batch().fromWriter(marks.name());
                    long dueNanos = WallClock.sleepUntil(due.timeMs());
                    tasks.start(() -> {
                        sendWhole(client, batch);
                        sent.add(new Sent(step, due.links(), dueNanos, System.nanoTime()));
                        marks.noteVerdict((firstWindow + step) * schedule.load().windowMs());
                    });
                }
            }
            tasks.awaitAll();
        }
        return List.copyOf(sent);
    }

    static void sendWhole(WindlassClient client, Batch batch) {
        List<Verdict.Rejection> rejected = client.send(batch).rejected();
        if (!rejected.isEmpty()) {
            throw new RequestFailure("%d links of batch %s were rejected, the first as %s"
                    .formatted(rejected.size(), batch.key(), rejected.getFirst().reason()));
        }
    }

    @Override
    public void mark(String writer, long timeMs) {
        var _ = client.writers().mark(writer, timeMs, WRITER_TIMEOUT);
    }

    @Override
    public void endWriter(String writer) {
        client.writers().end(writer);
    }
}
