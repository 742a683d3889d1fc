package dev.windlass.bench.load;

import dev.windlass.bench.http.Attempts;
import dev.windlass.bench.http.Batch;
import dev.windlass.bench.http.ClusterClient;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends batches, and keeps account of how they fared. */
public final class Sender {
    /** Bounds the client's memory in an outage. A batch that waits for room is still timed from when it was due. */
    private static final int OPEN_LOOP_IN_FLIGHT = 256;

    private final ClusterClient cluster;
    private final Latencies acknowledgements = new Latencies();
    private final LongAdder links = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final LongAdder unanswered = new LongAdder();

    public Sender(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Sends batches as fast as they are acknowledged, a fixed number at a time. */
    public void sendAtFullSpeed(int count, IntFunction<Batch> batches, int inFlight) throws InterruptedException {
        try (Tasks tasks = new Tasks(inFlight)) {
            for (int i = 0; i < count; i++) {
                int number = i;
                tasks.start(() -> send(batches.apply(number), null, System.nanoTime()));
            }
            tasks.awaitAll();
        }
    }

    /**
     * Sends the measured windows, each batch when it is due, whether or not earlier ones were answered.
     *
     * @param plain whether to do without a named writer
     */
    public void sendOnTime(Batches batches, boolean plain) throws InterruptedException {
        WindowMarks marks = new WindowMarks(
                cluster,
                batches.plan().measured().stream().collect(Collectors.toMap(batches.plan()::startMs, batches::count)));
        try (Tasks tasks = new Tasks(OPEN_LOOP_IN_FLIGHT)) {
            if (!plain) {
                marks.register();
                tasks.start(marks::run);
            }
            for (Plan.Window window : batches.plan().measured()) {
                for (int number = 0; number < batches.count(window); number++) {
                    Batch batch = batches.make(window, number);
                    long dueNanos = WallClock.sleepUntil(batches.dueMs(window, number));
                    tasks.start(() -> {
                        send(batch, plain ? null : marks.name(), dueNanos);
                        marks.noteVerdict(batches.plan().startMs(window));
                    });
                }
            }
            tasks.awaitAll();
        }
    }

    public String report() {
        long requests = acknowledgements.count() + refused.sum() + unanswered.sum();
        return String.format(
                Locale.ROOT,
                "acknowledgement: %s%nrequests: %,d, of which %.2f%% refused and %.2f%% unanswered; links: %,d accepted, none rejected",
                acknowledgements,
                requests,
                100.0 * refused.sum() / Math.max(1, requests),
                100.0 * unanswered.sum() / Math.max(1, requests),
                links.sum());
    }

    private void send(Batch batch, @Nullable String writer, long dueNanos) throws InterruptedException {
        Attempts attempts = cluster.send(batch, writer);
        acknowledgements.recordSince(dueNanos);
        links.add(batch.links());
        refused.add(attempts.refused());
        unanswered.add(attempts.unanswered());
    }
}
