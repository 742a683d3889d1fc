package dev.windlass.server.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Batch;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.server.files.FileLinks;
import dev.windlass.server.files.SortedLinks;
import dev.windlass.server.files.Tally;
import dev.windlass.server.remote.FileBatches.Cut;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Sends a file's links in the order of their windows, several batches at a time.
 *
 * <p>On the manual clock the watermark follows the verdicts: it moves to the first window that still has a link without
 * one, and never further. So the file's own links are never late, wherever a run stops.
 */
final class Upload {
    /** A batch of text ids takes about a third of this while it is under way. */
    private static final long HEAP_BYTES_PER_BATCH = 32 << 20;

    private static final int MAX_UNDER_WAY = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BATCH, 1, 32);

    /** Beyond this, a time in a file of history is a mistake and not a zone's offset. */
    private static final Duration MAX_AHEAD_OF_NOW = Duration.ofDays(1);

    private record UnderWay(Cut cut, Future<Verdict> verdict) {}

    private final WindlassClient client;
    private final Status cluster;
    private final SortedLinks links;
    private final Tally tally;
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private final ExecutorService senders = Executors.newCachedThreadPool();
    private CompletableFuture<?> watermarkCalls = CompletableFuture.completedFuture(null);
    private volatile long firstOpenWindow;
    private long answered;

    Upload(WindlassClient client, Status cluster, SortedLinks links, Tally tally) {
        this.client = client;
        this.cluster = cluster;
        this.links = links;
        this.tally = tally;
    }

    /** Returns the last window that a link was sent for, which is left open. */
    OptionalLong run(long nowMillis) throws InterruptedException {
        FileBatches batches = new FileBatches(links, lastPlausibleWindow(nowMillis));
        OptionalLong lastWindow = OptionalLong.empty();
        try {
            while (batches.hasNext()) {
                Cut cut = batches.next();
                lastWindow = OptionalLong.of(cut.lastWindow());
                followVerdicts(MAX_UNDER_WAY - 1, cut.firstWindow());
                underWay.add(new UnderWay(cut, senders.submit(() -> client.send(encode(cut)))));
            }
            followVerdicts(0, lastWindow.orElse(0));
            resultOf(watermarkCalls);
        } finally {
            senders.shutdownNow();
        }
        refuseTheRest();
        return lastWindow;
    }

    /** The watermark never moves back, so one wrong year in a file of history must not drag it into the future. */
    private long lastPlausibleWindow(long nowMillis) {
        boolean isHistory = links.hasNext() && links.nextWindow() <= cluster.windowOf(nowMillis);
        return cluster.isOnManualClock() && isHistory
                ? cluster.windowOf(nowMillis + MAX_AHEAD_OF_NOW.toMillis()) + cluster.futureWindows()
                : Long.MAX_VALUE;
    }

    /** Takes verdicts until few enough batches are under way, and keeps the watermark just behind them. */
    private void followVerdicts(int maxUnderWay, long firstUnsentWindow) throws InterruptedException {
        while (!underWay.isEmpty()) {
            UnderWay oldest = underWay.getFirst();
            openFrom(oldest.cut().firstWindow());
            if (underWay.size() <= maxUnderWay && !oldest.verdict().isDone()) {
                return;
            }
            settleOldest();
        }
        openFrom(firstUnsentWindow);
    }

    /** A batch may reach far past the first open window, or a sparse file would need a round trip for every few. */
    private Batch encode(Cut cut) {
        return cluster.isOnManualClock() ? cut.encode().acceptedUntil(endOf(cut.lastWindow())) : cut.encode();
    }

    /** Moves the watermark in the background. Moves that queue up behind a call become one. */
    private void openFrom(long window) throws InterruptedException {
        if (watermarkCalls.isDone()) {
            resultOf(watermarkCalls);
        }
        if (cluster.isOnManualClock() && window > firstOpenWindow) {
            firstOpenWindow = window;
            watermarkCalls = watermarkCalls.thenRunAsync(
                    () -> {
                        if (window == firstOpenWindow) {
                            client.advanceWatermark(cluster.startOf(window));
                        }
                    },
                    senders);
        }
    }

    long endOf(long window) {
        return cluster.startOf(window == Long.MAX_VALUE ? window : window + 1);
    }

    private void settleOldest() throws InterruptedException {
        UnderWay oldest = underWay.removeFirst();
        Verdict verdict = resultOf(oldest.verdict());
        Rows sent = oldest.cut().links();
        tally.accept(verdict.accepted());
        for (Verdict.Rejection rejection : verdict.rejected()) {
            tally.refuse(FileLinks.line(sent, rejection.index()), rejection.reason(), rejection.explanation());
        }
        answered += sent.size();
        tally.progress(
                () -> "Sent %d of %d links (%d%%)".formatted(answered, links.size(), 100 * answered / links.size()));
    }

    private static <T> T resultOf(Future<T> call) throws InterruptedException {
        try {
            return call.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }

    private void refuseTheRest() {
        while (links.hasNext()) {
            Rows rest = new Rows(FileLinks.WIDTH);
            links.take(rest, Batch.SAFE_LINKS);
            for (int row = 0; row < rest.size(); row++) {
                tally.refuse(
                        FileLinks.line(rest, row),
                        "future",
                        "its time is over a day from now. If that is meant, send it in a file with no past links");
            }
        }
    }
}
