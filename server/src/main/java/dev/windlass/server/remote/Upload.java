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
    private static final int MAX_UNDER_WAY = 16;

    /** Beyond this, a time in a file of history is a mistake and not a zone's offset. */
    private static final Duration MAX_AHEAD_OF_NOW = Duration.ofDays(1);

    private record UnderWay(Cut cut, Future<Verdict> verdict) {}

    private final WindlassClient client;
    private final Status cluster;
    private final SortedLinks links;
    private final Tally tally;
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private long firstOpenWindow;
    private long answered;

    Upload(WindlassClient client, Status cluster, SortedLinks links, Tally tally) {
        this.client = client;
        this.cluster = cluster;
        this.links = links;
        this.tally = tally;
    }

    /** Returns the last window that a link was sent for, which is left open. */
    OptionalLong run(long nowMillis) throws InterruptedException {
        FileBatches batches = new FileBatches(links, cluster, lastPlausibleWindow(nowMillis));
        OptionalLong lastWindow = OptionalLong.empty();
        ExecutorService senders = Executors.newFixedThreadPool(MAX_UNDER_WAY);
        try {
            while (batches.hasNext()) {
                Cut cut = batches.next();
                lastWindow = OptionalLong.of(cut.lastWindow());
                makeRoomFor(cut);
                underWay.add(new UnderWay(cut, senders.submit(() -> client.send(encode(cut)))));
            }
            while (!underWay.isEmpty()) {
                settleOldest();
                openFrom(
                        underWay.isEmpty()
                                ? lastWindow.orElseThrow()
                                : underWay.getFirst().cut().firstWindow());
            }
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

    private void makeRoomFor(Cut cut) throws InterruptedException {
        while (true) {
            while (!underWay.isEmpty() && underWay.getFirst().verdict().isDone()) {
                settleOldest();
            }
            openFrom(
                    underWay.isEmpty()
                            ? cut.firstWindow()
                            : underWay.getFirst().cut().firstWindow());
            if (underWay.isEmpty() || (underWay.size() < MAX_UNDER_WAY && isWithinReach(cut))) {
                return;
            }
            settleOldest();
        }
    }

    private boolean isWithinReach(Cut cut) {
        return !cluster.isOnManualClock()
                || cluster.acceptsUntil()
                || cut.lastWindow() - cluster.futureWindows() <= firstOpenWindow;
    }

    private Batch encode(Cut cut) {
        Batch batch = cut.encode();
        return cluster.isOnManualClock() && cluster.acceptsUntil()
                ? batch.acceptedUntil(endOf(cut.lastWindow()))
                : batch;
    }

    private void openFrom(long window) {
        if (cluster.isOnManualClock() && window > firstOpenWindow) {
            client.advanceWatermark(cluster.startOf(window));
            firstOpenWindow = window;
        }
    }

    long endOf(long window) {
        return cluster.startOf(window == Long.MAX_VALUE ? window : window + 1);
    }

    private void settleOldest() throws InterruptedException {
        UnderWay oldest = underWay.removeFirst();
        Verdict verdict;
        try {
            verdict = oldest.verdict().get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
        Rows sent = oldest.cut().links();
        tally.accept(verdict.accepted());
        for (Verdict.Rejection rejection : verdict.rejected()) {
            tally.refuse(FileLinks.line(sent, rejection.index()), rejection.reason(), rejection.explanation());
        }
        answered += sent.size();
        tally.progress(
                () -> "Sent %d of %d links (%d%%)".formatted(answered, links.size(), 100 * answered / links.size()));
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
