package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Witness;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Batches;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * What a benchmark works with.
 *
 * @param out takes results
 * @param progress takes all else
 */
public record Run(
        Target target, ClusterClient cluster, Batches batches, Witness witness, PrintWriter out, PrintWriter progress) {
    public Plan plan() {
        return batches.plan();
    }

    /** Loads the preload into a new cluster on the manual clock. */
    public void preload(int inFlight) throws InterruptedException {
        if (cluster.awaitReady()) {
            throw new RequestFailure(
                    "this cluster has already published a window; a new one on the manual clock is needed");
        }
        List<Plan.Window> windows = plan().preload();
        DiskMeter disk = new DiskMeter(target);
        long startNanos = System.nanoTime();
        long[] accounts = {0};
        sendInARow(windows, inFlight, summary -> {
            accounts[0] = summary.accounts();
            progress.printf(Locale.ROOT, "preloaded %,d accounts in %.1f s%n", accounts[0], secondsSince(startNanos));
        });
        disk.describe("preload", windows, accounts[0]).ifPresent(out::println);
    }

    /** Sends and closes windows at full speed, each while the one before it loops. Returns once all are published. */
    void sendInARow(List<Plan.Window> windows, int inFlight, Consumer<WindowSummary> onPublished)
            throws InterruptedException {
        Sender sender = new Sender(cluster);
        for (int i = 0; i <= windows.size(); i++) {
            if (i < windows.size()) {
                Plan.Window window = windows.get(i);
                sender.sendAtFullSpeed(batches.count(window), number -> batches.make(window, number), inFlight);
                cluster.moveWatermark(plan().endMs(window));
            }
            if (i > 0) {
                onPublished.accept(cluster.awaitWindow(windows.get(i - 1).number()));
            }
        }
    }

    /** Waits for a window that was due to close at {@code dueNanos}. */
    Measurement measure(Plan.Window window, long dueNanos, Usage before) throws InterruptedException {
        WindowSummary summary = cluster.awaitWindow(window.number());
        double lagSeconds = secondsSince(dueNanos);
        Usage usage = Usage.soFar(target).minus(before);
        progress.printf(
                Locale.ROOT,
                "window %d: lag %.3f s, %d supersteps, %,d accounts%n",
                window.number(),
                lagSeconds,
                summary.supersteps(),
                summary.accounts());
        return new Measurement(
                window.traffic().shape(), summary, lagSeconds, usage, target.residentBytes(), target.mappedBytes());
    }

    /** Prints what the measured windows have cost the disks. */
    void reportDisk(DiskMeter disk, List<Measurement> measurements) {
        disk.describe(
                        "windows",
                        plan().measured(),
                        measurements.getLast().summary().accounts())
                .ifPresent(out::println);
    }

    /** Reads every window again as history, judges all claims, and says what was checked. */
    public String check(Audit audit) throws InterruptedException {
        progress.println("checking the answers");
        witness.examineHistory(audit);
        return audit.judge();
    }

    static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
