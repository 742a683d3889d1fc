package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.check.Witness;
import dev.windlass.bench.http.Batch;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import dev.windlass.bench.peer.Peer;
import dev.windlass.traffic.Ids;
import dev.windlass.traffic.Link;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Sends one window at a time at full speed, closes it and waits for it. Then gives the same windows to each peer. */
public final class ManualBenchmark {
    private final Run run;
    private final int inFlight;
    private final Audit audit;
    private final Sender sender;
    private final List<Measurement> measurements = new ArrayList<>();
    private final List<Double> fromFirstByte = new ArrayList<>();

    /** Starts a peer, so that only one at a time holds memory. */
    public interface PeerStarter {
        Peer start() throws IOException;
    }

    public ManualBenchmark(Run run, int inFlight) {
        this.run = run;
        this.inFlight = inFlight;
        this.audit = new Audit(run.plan());
        this.sender = new Sender(run.cluster());
    }

    public void run(List<PeerStarter> peers) throws IOException, InterruptedException {
        run.preload(inFlight);
        DiskMeter disk = new DiskMeter(run.target());
        for (Plan.Window window : run.plan().measured()) {
            time(window);
            run.witness().examine(window, Witness.NEW, audit);
        }
        run.reportDisk(disk, measurements);
        List<Series> peerTimes = new ArrayList<>();
        for (PeerStarter starter : peers) {
            try (Peer peer = starter.start()) {
                peerTimes.add(time(peer));
            }
        }
        report(peerTimes, run.check(audit));
    }

    private void time(Plan.Window window) throws InterruptedException {
        List<Batch> bodies = IntStream.range(0, run.batches().count(window))
                .parallel()
                .mapToObj(number -> run.batches().make(window, number))
                .toList();
        Usage before = Usage.soFar(run.target());
        long startNanos = System.nanoTime();
        sender.sendAtFullSpeed(bodies.size(), bodies::get, inFlight);
        long closeNanos = System.nanoTime();
        run.cluster().moveWatermark(run.plan().endMs(window));
        Measurement measurement = run.measure(window, closeNanos, before);
        measurements.add(measurement);
        fromFirstByte.add((closeNanos - startNanos) / 1e9 + measurement.lagSeconds());
    }

    private Series time(Peer peer) throws IOException {
        List<Plan.Window> exported = run.witness().exported();
        List<Double> seconds = new ArrayList<>();
        for (Plan.Window window : run.plan().windows()) {
            seconds.add(peer.add(ends(window)).toNanos() / 1e9);
            run.progress()
                    .printf(Locale.ROOT, "window %d: %s %.3f s%n", window.number(), peer.name(), seconds.getLast());
            if (exported.contains(window)) {
                audit.add(new Claim.Labels(peer.name(), window.number(), peer.digest()));
            }
        }
        return new Series(peer.name(), seconds.subList(run.plan().preload().size(), seconds.size()));
    }

    private long[] ends(Plan.Window window) {
        Ids ids = run.plan().traffic().ids();
        long[] ends = new long[2 * window.traffic().links()];
        for (int i = 0; i < ends.length; i += 2) {
            long link = window.traffic().link(i / 2);
            ends[i] = ids.id(Link.src(link));
            ends[i + 1] = ids.id(Link.dst(link));
        }
        return ends;
    }

    private void report(List<Series> peerTimes, String checked) {
        Report report = new Report(run.out(), measurements);
        Series total = new Series("first byte", fromFirstByte);
        List<Series> columns = new ArrayList<>(List.of(report.lag(), total));
        columns.addAll(peerTimes);
        report.table(columns);
        run.out().println(checked);
        run.out().println(sender.report());
        report.costs();
        Series lag = report.lag().warm();
        run.out()
                .printf(Locale.ROOT, "over the last %d windows:%n", lag.values().size());
        for (Series peer : peerTimes) {
            double median = peer.warm().median();
            run.out()
                    .printf(
                            Locale.ROOT,
                            "%s; against its median, lag is %.2fx and first byte to published %.2fx (worst %.2fx)%n",
                            peer.warm(),
                            lag.median() / median,
                            total.warm().median() / median,
                            total.warm().worst() / median);
        }
        run.out().println(new Series("first byte to published", total.warm().values()) + "; " + lag);
    }
}
