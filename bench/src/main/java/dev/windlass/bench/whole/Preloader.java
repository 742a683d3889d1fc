package dev.windlass.bench.whole;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Tasks;
import dev.windlass.client.WindlassClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Loads this process's share of the first blocks and of the giant on the manual clock, and then switches to the wall clock. The
 * processes of a run tell each other how far they are by their writers' marks, and whichever finishes a window last closes it.
 */
public record Preloader(WindlassClient client, ClusterClient cluster, Schedule schedule, Share share) {
    private static final int BATCH_LINKS = 20_000;
    private static final Duration WRITER_TIMEOUT = Duration.ofHours(1);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final String WRITER = "preload-";

    public void run(int inFlight, PrintWriter progress) throws InterruptedException {
        var _ = cluster.awaitReady();
        List<Links> preload = windows();
        int windows = preload.size();
        long startNanos = System.nanoTime();
        // Each window is sent while the one before it loops.
        for (int window = 0; window <= windows; window++) {
            if (window < windows) {
                send(preload.get(window), inFlight);
                closeWithTheOthers((window + 1) * schedule.load().windowMs());
            }
            if (window > 0) {
                progress.printf(
                        Locale.ROOT,
                        "preloaded %,d accounts in %.1f s%n",
                        cluster.awaitWindow(window - 1).accounts(),
                        (System.nanoTime() - startNanos) / 1e9);
            }
        }
        client.writers().end(WRITER + share.index());
        // Wait for the other senders: going live expires the window that they may still be waiting for.
        while (sharesFrom(0) > 0) {
            Thread.sleep(POLL);
        }
        client.useWallClock();
    }

    private List<Links> windows() {
        List<Links> windows = new ArrayList<>();
        long perWindow = schedule.load().preloadLinks();
        ranges(schedule.preloaded(), Math.max(1, perWindow / Block.LINKS))
                .forEach(blocks -> windows.add(Links.ofPreload(schedule, windows.size(), blocks)));
        ranges(schedule.giantLinks(-1), Math.max(1, perWindow))
                .forEach(links -> windows.add(Links.ofGiant(schedule, windows.size(), links)));
        return windows;
    }

    private static List<Links.Range> ranges(long count, long each) {
        return LongStream.iterate(0, from -> from < count, from -> from + each)
                .mapToObj(from -> new Links.Range(from, Math.min(from + each, count)))
                .toList();
    }

    private void send(Links links, int inFlight) throws InterruptedException {
        try (Tasks tasks = new Tasks(inFlight)) {
            for (long number = share.index(); number * BATCH_LINKS < links.count(); number += share.of()) {
                long from = number * BATCH_LINKS;
                tasks.start(() ->
                        Feed.sendWhole(client, links.batch(from, Math.min(from + BATCH_LINKS, links.count()))));
            }
            tasks.awaitAll();
        }
    }

    private void closeWithTheOthers(long endMs) throws InterruptedException {
        long window = endMs / schedule.load().windowMs() - 1;
        while (client.writers()
                        .mark(WRITER + share.index(), endMs, WRITER_TIMEOUT)
                        .firstOpenWindow()
                <= window) {
            if (sharesFrom(endMs) == share.of()) {
                client.advanceWatermark(endMs);
                return;
            }
            Thread.sleep(POLL);
        }
    }

    private long sharesFrom(long markMs) {
        return client.writers().list().stream()
                .filter(writer -> writer.name().startsWith(WRITER) && writer.mark() >= markMs)
                .count();
    }
}
