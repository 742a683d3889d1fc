package dev.windlass.simulation.random;

import dev.windlass.engine.EngineSettings;
import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.check.NamedWriter;
import dev.windlass.simulation.check.Reader;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Producers, readers and a mover of the manual clock, each acting at random times on random nodes. */
final class Traffic {
    private static final int PRODUCERS = 3;
    private static final int MAX_NAMED_WRITERS = 3;
    private static final int READERS = 3;
    private static final int MAX_BATCH_RECORDS = 8;
    private static final int MAX_READ_GAP_MILLIS = 600;
    private static final int MAX_ORDERED_GAP_MILLIS = 500;

    private final Cluster cluster;
    private final Clients clients;
    private final World world;
    private final EngineSettings settings;
    private final long windowMillis;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private boolean stopped;

    Traffic(Cluster cluster, Clients clients) {
        this.cluster = cluster;
        this.clients = clients;
        this.world = cluster.world();
        this.settings = cluster.settings();
        this.windowMillis = settings.window().toMillis();
    }

    void start() {
        int maxWriteGapMillis = world.pick(List.of(400, 1_500, 6_000));
        for (int i = 0; i < PRODUCERS; i++) {
            repeat(maxWriteGapMillis, () -> produce(clients.writer()));
        }
        for (int i = 0; i < READERS; i++) {
            repeat(MAX_READ_GAP_MILLIS, this::read);
        }
        repeat(2 * MAX_READ_GAP_MILLIS, clients.writer()::repeatAny);
        repeat(2 * windowMillis, this::moveManualClock);
        for (var sender : cluster.workload().orderedSenders()) {
            repeat(MAX_ORDERED_GAP_MILLIS, () -> clients.writer().submitInOrder(sender.apply(world.random())));
        }
    }

    /**
     * Adds named writers, of which some have time-outs that the faults outlast and some leave without a word. It also adds a plain
     * sender that has its late records restamped.
     */
    void startWriters() {
        Writer restamping = clients.newWriter();
        restamping.restampLate();
        repeat(2 * windowMillis, () -> produce(restamping));
        for (int i = world.random().nextInt(MAX_NAMED_WRITERS); i >= 0; i--) {
            Duration timeout = Duration.ofSeconds(world.pick(List.of(1, 3, 10, 10, 20)));
            NamedWriter writer = clients.newNamedWriter("writer-" + i, timeout, clients.newWriter());
            threads.add(world.fork(() -> write(writer.start())));
        }
    }

    /** Waits until every batch has its verdict. */
    void stop() {
        stopped = true;
        clients.expect("get a verdict for every batch", () -> threads.forEach(CompletableFuture::join));
    }

    private void repeat(long maxGapMillis, Runnable action) {
        threads.add(world.fork(() -> {
            while (!stopped) {
                action.run();
                world.sleep(world.random().nextLong(maxGapMillis));
            }
        }));
    }

    /** Each record stays in the writer for a while, so that only the mark can keep its window open. */
    private void write(NamedWriter writer) {
        Writer client = clients.newWriter();
        while (!stopped) {
            long time = clients.watermark().now();
            Runnable sent = writer.queue(time);
            world.sleep(world.random().nextLong(2 * windowMillis));
            writer.submitAt(client, time, clients.watermark().now());
            sent.run();
        }
        if (world.chance(0.5)) {
            writer.end();
        } else {
            writer.stop();
        }
    }

    private void produce(Writer client) {
        client.submitAt(LongStream.generate(this::recordTime)
                .limit(world.random().nextInt(MAX_BATCH_RECORDS + 1))
                .toArray());
    }

    /** Most records are on time. The others are late, early, or at the very edge of a window. */
    private long recordTime() {
        long now = clients.watermark().now();
        if (world.chance(0.7)) {
            return now;
        }
        long window = settings.windowOf(now) + world.random().nextInt(-3, settings.futureWindows() + 3);
        return settings.startOf(window) + world.random().nextInt(-1, 2);
    }

    private void read() {
        Reader reader = clients.reader();
        int node = cluster.anyNode();
        long window = Math.max(0, Math.max(0, reader.shown()) + world.pick(List.of(1, 0, 0, 0, -1, -2, -9)));
        switch (world.random().nextInt(8)) {
            case 0 -> reader.status(node);
            case 1 -> reader.results(node, window);
            case 2 -> reader.input(node, window);
            case 3 -> reader.summary(node, window);
            case 4 -> reader.nextWithInput(node, window - 1);
            case 5 -> reader.latest(node).filter(w -> w != Reader.NONE).ifPresent(w -> reader.results(node, w));
            // Two nodes at once, to catch one that has not heard what the other has just shown.
            case 6 -> reader.latest(node).ifPresent(_ -> reader.latestResults(cluster.anyNode()));
            default -> reader.latest(node).ifPresent(_ -> reader.latest(cluster.anyNode()));
        }
    }

    private void moveManualClock() {
        if (clients.watermark().mayFollowWallClock()) {
            return;
        }
        if (world.chance(0.01)) {
            clients.writer().useWallClock();
        } else {
            long windows = world.chance(0.9) ? 2 : world.pick(List.of(10, 1_000_000));
            clients.writer()
                    .advanceWatermark(clients.watermark().now() + world.random().nextLong(windows * windowMillis));
        }
    }
}
