package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.check.Witness;
import dev.windlass.bench.fault.Injector;
import dev.windlass.bench.fault.Strike;
import dev.windlass.bench.load.Analysts;
import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.load.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends links at a fixed rate on the wall clock, and watches the windows come out. Share 0 also checks the answers. */
public final class WallBenchmark {
    private final Run run;
    private final Duration grace;
    private final @Nullable Injector injector;
    private final Audit audit;
    private final Sender sender;
    private final Latencies lookups = new Latencies();
    private final List<Measurement> measurements = new ArrayList<>();
    private final List<Strike> strikes = new ArrayList<>();

    public WallBenchmark(Run run, Duration grace, @Nullable Injector injector) {
        this.run = run;
        this.grace = grace;
        this.injector = injector;
        this.audit = new Audit(run.plan());
        this.sender = new Sender(run.cluster());
    }

    public void run(Share share, int analysts, Duration straggle, boolean plain) throws InterruptedException {
        long startMs = run.plan().startMs(run.plan().measured().getFirst());
        run.progress().println("starting at " + startMs);
        if (share.index() != 0) {
            sender.sendOnTime(run.batches(), share, straggle, plain);
            run.out().println(sender.report());
            return;
        }
        DiskMeter disk = new DiskMeter(run.target());
        try (Tasks tasks = new Tasks(4)) {
            tasks.start(() -> sender.sendOnTime(run.batches(), share, straggle, plain));
            tasks.start(() -> watch(startMs));
            if (injector != null) {
                tasks.start(() -> strikes.addAll(injector.run(run.cluster(), innerClosesMs(), run.progress())));
            }
            if (analysts > 0) {
                tasks.start(() -> {
                    WallClock.sleepUntil(dueMs(run.plan().measured().getFirst()));
                    new Analysts(run.cluster(), run.plan(), analysts)
                            .run(lookups, answer -> audit.add(new Claim.Account("analysts", answer)));
                });
            }
            tasks.awaitAll();
        }
        if (injector == null) {
            run.reportDisk(disk, measurements);
        }
        report(run.check(audit));
    }

    private void watch(long startMs) throws InterruptedException {
        WallClock.sleepUntil(startMs + grace.toMillis());
        for (Plan.Window window : run.plan().measured()) {
            Usage before = Usage.soFar(run.target());
            measurements.add(run.measure(window, WallClock.sleepUntil(dueMs(window)), before));
            run.progress().println("  acknowledgement " + sender.lap() + "; lookup " + lookups.lap());
            run.witness().sample(window, Witness.NEW, audit);
        }
    }

    /** Leaves out the first and the last window, since the analysts read only between those two closes. */
    private SortedMap<Long, Long> innerClosesMs() {
        List<Plan.Window> windows = run.plan().measured();
        SortedMap<Long, Long> closes = new TreeMap<>();
        windows.subList(1, windows.size() - 1).forEach(window -> closes.put(window.number(), dueMs(window)));
        return closes;
    }

    private long dueMs(Plan.Window window) {
        return run.plan().endMs(window) + grace.toMillis();
    }

    private void report(String checked) {
        Report report = new Report(run.out(), measurements);
        Series lag = report.lag();
        Series ownLag = Series.of("less retries", measurements, Measurement::lagWithoutRetryWaitSeconds);
        report.table(List.of(lag, ownLag));
        run.out().println(checked);
        run.out().println(sender.report());
        if (lookups.count() > 0) {
            run.out().println("lookup: " + lookups);
        }
        if (injector == null) {
            report.costs();
        } else {
            // A killed process takes its processor time and its memory with it, so there are no costs to report.
            new FaultReport(strikes, measurements, lookups, sender.acknowledgements())
                    .print(run.out(), injector.faults());
        }
        run.out().println(describeBacklog(lag, run.plan().windowMs() / 1e3));
        run.out().println(new Series("lag without the wait for retries", ownLag.values()));
        run.out().println(lag);
    }

    /** Backlog is the windows that fell due while an earlier one was still unpublished. */
    static String describeBacklog(Series lag, double windowSeconds) {
        double last = lag.values().getLast();
        boolean growing = last > windowSeconds && last > lag.median();
        return String.format(
                Locale.ROOT,
                "backlog: %s; at most %d windows, and %d at the end",
                growing ? "GROWING" : "not growing",
                (int) (lag.worst() / windowSeconds),
                (int) (last / windowSeconds));
    }
}
