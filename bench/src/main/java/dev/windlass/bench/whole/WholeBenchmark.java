package dev.windlass.bench.whole;

import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Asker;
import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.LookupLoad;
import dev.windlass.bench.load.PipelinedLoad;
import dev.windlass.bench.load.RoundTrips;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.load.WallClock;
import dev.windlass.bench.run.CostMeter;
import dev.windlass.bench.run.LookupsBenchmark;
import dev.windlass.bench.run.Target;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.traffic.Scramble;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One process's part in the live windows: it sends, looks up, corrects and strikes, then checks and reports. */
public final class WholeBenchmark {
    public static final int FIRST_CONNECTIONS = 300;

    /** Lookups go on in such steps after the last phase, until one has shown the last window. */
    private static final Duration ENCORE = Duration.ofMillis(250);

    /**
     * The stages of the warm-up of pipelined lookups. The rate doubles with each, since cold nodes would fall far behind at the full
     * rate.
     */
    private static final int WARM_UP_STAGES = 4;

    /** So many payments of each window are looked up again at the end, to see that the past has not changed. */
    private static final int PAYMENTS_AS_HISTORY = 25;

    private final Target target;
    private final ClusterClient cluster;
    private final Schedule schedule;
    private final Load load;
    private final Share share;
    private final long firstWindow;
    private final Payments payments;
    private final Judge judge;
    private final Corrector corrector;
    private final NavigableMap<Long, Long> shownNanosByStep = new ConcurrentSkipListMap<>();
    private final Queue<Integer> retriedSteps = new ConcurrentLinkedQueue<>();
    private final List<Feed.Sent> sent = new CopyOnWriteArrayList<>();
    private final List<LookupLoad.Outcome> lookups = new ArrayList<>();
    private final List<Latencies> roundTrips = new ArrayList<>();
    private volatile long lastHeardWindow = Long.MIN_VALUE;

    public WholeBenchmark(Target target, ClusterClient cluster, Schedule schedule, Share share, long startMs) {
        this.target = target;
        this.cluster = cluster;
        this.schedule = schedule;
        this.load = schedule.load();
        this.share = share;
        this.firstWindow = Math.ceilDiv(startMs, load.windowMs());
        this.payments = new Payments(schedule);
        this.judge = new Judge(schedule, firstWindow);
        this.corrector = new Corrector(cluster, schedule, firstWindow);
    }

    /** {@code faults} is null if something else strikes the nodes. A {@code meter} measures the first phase. */
    public void run(
            @Nullable Drumbeat faults,
            @Nullable CostMeter meter,
            LookupsBenchmark.Clients clients,
            PrintWriter out,
            PrintWriter progress)
            throws InterruptedException {
        ClientOptions options =
                ClientOptions.defaults().withLogin(target.login()).withOnRetry(_ -> retriedSteps.add(stepNow()));
        try (WindlassClient client = new WindlassClient(target.urls(), options);
                Tasks tasks = new Tasks(6)) {
            Feed feed = new Feed(client, schedule, firstWindow, share);
            tasks.start(() -> sent.addAll(feed.sendBlocks()));
            tasks.start(() -> sent.addAll(feed.sendLogins()));
            tasks.start(corrector::run);
            tasks.start(() -> lookUp(clients, progress));
            if (faults != null) {
                tasks.start(() -> strike(faults, progress));
            }
            if (meter != null) {
                int from = schedule.firstStepOf(0);
                int until = schedule.firstStepOf(1);
                long links =
                        IntStream.range(from, until).mapToLong(schedule::links).sum();
                tasks.start(() -> meter.measure(startMsOf(from), startMsOf(until), links));
            }
            tasks.awaitAll();
        }
        progress.println("waiting for the last retractions, and checking the answers");
        Corrector.Outcome retractions = corrector.awaitApplied();
        long lastWindow = Math.min(
                retractions.lastKnownWindow(),
                retractions.applied().stream()
                        .mapToLong(Corrector.Applied::window)
                        .reduce(firstWindow + schedule.steps(), Math::max));
        var _ = cluster.awaitWindow(lastWindow);
        List<Long> expiryMillis = corrector.noteExpiries();
        for (long window = firstWindow + share.index(); window <= lastWindow; window += share.of()) {
            examine(window, progress);
        }
        out.printf(
                Locale.ROOT,
                "exact: the label, size and tags in %,d answers, and the counts of %,d windows%n",
                judge.conclude(corrector.effects()),
                share.countOf(Math.toIntExact(lastWindow + 1 - firstWindow)));
        new Figures(schedule, sent, List.copyOf(retriedSteps), shownNanosByStep, lookups, roundTrips, retractions)
                .print(out);
        if (load.logins().groups() > 0) {
            out.println("expiries of devices, ms from due until published: " + expiryMillis.reversed());
        }
    }

    private void lookUp(LookupsBenchmark.Clients clients, PrintWriter progress) throws InterruptedException {
        long seed = Scramble.draw(load.graph().seed(), share.index());
        LongFunction<List<String>> parties = number -> payments.parties(Scramble.draw(seed, number), stepNow());
        WallClock.sleepUntil(startMsOf(-1));
        // Wait for a live window, or the first lookups could be answered from a window of the preload.
        var _ = cluster.awaitWindow(firstWindow - 2);
        if (clients.pipelines() == 0) {
            try (LookupLoad asker = new LookupLoad(parties, this::hear)) {
                int most = clients.connections();
                asker.connect(target.urls(), target.login(), Math.min(FIRST_CONNECTIONS, most), most);
                var _ = lookUpUntil(asker, schedule.firstStepOf(0));
                lookUpInPhases(asker, () -> {}, progress);
            }
            return;
        }
        try (Asker asker = new PipelinedLoad(
                        target.urls(), target.login(), clients.pipelines(), share, parties, () -> this::hear);
                RoundTrips bare = new RoundTrips(target.urls(), target.login())) {
            for (int left = WARM_UP_STAGES; left > 0; left--) {
                var _ = asker.run(
                        rateIn(0) >> (left - 1),
                        timeUntil(schedule.firstStepOf(0)).dividedBy(left));
            }
            var _ = bare.take();
            lookUpInPhases(asker, () -> roundTrips.add(bare.take()), progress);
        }
    }

    private void lookUpInPhases(Asker asker, Runnable afterEach, PrintWriter progress) throws InterruptedException {
        for (int phase = 0; phase < load.phases().size(); phase++) {
            progress.printf(
                    "%d: %s begins%n", System.currentTimeMillis(), load.phases().get(phase));
            lookups.add(lookUpUntil(asker, schedule.firstStepOf(phase + 1)));
            afterEach.run();
        }
        while (shownNanosByStep.ceilingKey(schedule.steps() - 1L) == null) {
            var _ = asker.run(rateIn(0), ENCORE);
            cluster.nodes().checkPatience("the last window", startMsOf(schedule.steps()));
        }
    }

    private LookupLoad.Outcome lookUpUntil(Asker asker, int step) throws InterruptedException {
        return asker.run(rateIn(step - 1), timeUntil(step));
    }

    private Duration timeUntil(int step) {
        return Duration.ofMillis(Math.max(0, startMsOf(step) - System.currentTimeMillis()));
    }

    private int rateIn(int step) {
        return (int) Math.ceil(schedule.phase(step).lookups() * load.lookups() / share.of());
    }

    private void hear(Lookup answer) {
        if (answer.window() != lastHeardWindow) {
            shownNanosByStep.putIfAbsent(answer.window() - firstWindow, System.nanoTime());
            lastHeardWindow = answer.window();
        }
        judge.hear(answer);
    }

    private void strike(Drumbeat faults, PrintWriter progress) throws InterruptedException {
        for (int phase = 0; phase < load.phases().size(); phase++) {
            faults.run(
                    cluster,
                    load.phases().get(phase).fault(),
                    startMsOf(schedule.firstStepOf(phase)),
                    startMsOf(schedule.firstStepOf(phase + 1)),
                    load.windowMs(),
                    progress);
        }
    }

    private void examine(long window, PrintWriter progress) throws InterruptedException {
        WindowSummary counts = cluster.awaitWindow(window);
        int step = (int) Math.min(window - firstWindow, schedule.steps() - 1);
        List<String> accounts = LongStream.range(0, PAYMENTS_AS_HISTORY)
                .mapToObj(number -> payments.parties(Scramble.draw(window, number), step))
                .flatMap(List::stream)
                .toList();
        cluster.lookUp(window, accounts).forEach(judge::hear);
        judge.check(counts, corrector.effects());
        var summary = cluster.read("/v1/windows/" + window);
        long endMs = (window + 1) * load.windowMs();
        progress.printf(
                "window %d, ms after its end: closed %d, published %d%n",
                window,
                summary.required("closed_at").asLong() - endMs,
                summary.required("published_at").asLong() - endMs);
    }

    private long startMsOf(int step) {
        return (firstWindow + step) * load.windowMs();
    }

    private int stepNow() {
        return Math.clamp(System.currentTimeMillis() / load.windowMs() - firstWindow, 0, schedule.steps() - 1);
    }
}
