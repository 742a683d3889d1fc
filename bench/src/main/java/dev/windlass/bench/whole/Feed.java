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

/** Sends a share of the live links through the Java client as a named writer, each batch when it is due. */
record Feed(WindlassClient client, Schedule schedule, long firstWindow, Share share) implements WriterCalls {
    /** Bounds the client's memory in an outage. A batch that waits for room is still timed from when it was due. */
    private static final int IN_FLIGHT = 256;

    /** A late link would leave the graph unknown, so this writer must not lapse. */
    private static final Duration WRITER_TIMEOUT = Duration.ofMinutes(5);

    /** A batch that has its verdict. Its moments are those of {@link System#nanoTime}. */
    record Sent(int step, int links, long dueNanos, long answeredNanos) {}

    List<Sent> run() throws InterruptedException {
        int size = schedule.load().batch();
        Map<Long, Integer> ownBatches = new TreeMap<>();
        for (int step = 0; step < schedule.steps(); step++) {
            ownBatches.put(
                    (firstWindow + step) * schedule.load().windowMs(),
                    share.countOf(Math.ceilDiv(schedule.links(step), size)));
        }
        WindowMarks marks = new WindowMarks(this, ownBatches);
        Queue<Sent> sent = new ConcurrentLinkedQueue<>();
        try (Tasks tasks = new Tasks(IN_FLIGHT)) {
            marks.register();
            tasks.start(marks::run);
            for (int next = 0; next < schedule.steps(); next++) {
                int step = next;
                Links links = Links.ofStep(schedule, firstWindow, step);
                for (long number = share.index(); number * size < links.count(); number += share.of()) {
                    long from = number * size;
                    long until = Math.min(from + size, links.count());
                    Batch batch = links.batch(from, until).fromWriter(marks.name());
                    long dueNanos = WallClock.sleepUntil(links.timeMs(until - 1));
                    tasks.start(() -> {
                        sendWhole(client, batch);
                        sent.add(new Sent(step, (int) (until - from), dueNanos, System.nanoTime()));
                        marks.noteVerdict(links.startMs());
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
