package dev.windlass.bench.near;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.profile.Profiler;
import dev.windlass.bench.run.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Loads a {@link PaymentHistory}'s past, sends the rest at a window a second, and meanwhile times searches from the customers who pay. */
public final class NearBenchmark {
    /** How many windows of payments are generated beyond those that the timed steps should need. */
    private static final int SPARE_WINDOWS = 120;

    private static final int PAST_BATCH_PAYMENTS = 4_000;
    private static final int LIVE_BATCHES_A_WINDOW = 25;
    private static final int MAX_CALLS = 1_200;
    private static final int WARM_UP_STAGES = 4;
    private static final long WINDOW_NANOS = PaymentHistory.WINDOW_MS * 1_000_000;

    private final Target target;
    private final ClusterClient cluster;
    private final Search search;
    private final Steps steps;
    private final PaymentHistory history;
    private final NearJudge judge;
    private final PrintWriter progress;
    private final List<String> figures = new ArrayList<>();
    private volatile long published;
    private volatile Tally tally = new Tally();
    private double ingestCores;

    /** The bounds of every search. */
    public record Search(int hops, List<String> kinds, int maxDegree, int limit) {}

    /**
     * What is timed.
     *
     * @param rates the calls of {@code /near} a second, one rate for each step
     * @param queries how many queries each call of {@code /near-each} has
     * @param stacks a folder for each step's samples of the nodes' stacks, or null
     */
    public record Steps(
            Duration warmUp,
            Duration length,
            List<Integer> rates,
            int queries,
            @Nullable Path stacks) {
        int windows() {
            // Allow twice each step's length, since a step that overloads the cluster takes longer.
            return (int) warmUp.plus(length.multipliedBy(2L * (rates.size() + 3)))
                            .toSeconds()
                    + SPARE_WINDOWS;
        }
    }

    /** What one step has measured. */
    private static final class Tally {
        final Latencies calls = new Latencies();
        final Latencies lags = new Latencies();
        final LongAdder queries = new LongAdder();
        final LongAdder accounts = new LongAdder();

        void add(int reached) {
            queries.increment();
            accounts.add(reached);
        }
    }

    public NearBenchmark(
            Target target,
            ClusterClient cluster,
            int customers,
            int links,
            Search search,
            Steps steps,
            PrintWriter progress) {
        this.target = target;
        this.cluster = cluster;
        this.search = search;
        this.steps = steps;
        this.progress = progress;
        this.history = new PaymentHistory(customers, links, steps.windows());
        this.judge = new NearJudge(history, search);
    }

    /** Returns the lines of the report. */
    public List<String> run(int inFlight) throws IOException, InterruptedException {
        loadPast(inFlight);
        try (Tasks ingest = new Tasks(1)) {
            ingest.start(this::sendLive);
            Duration stage = steps.warmUp.dividedBy(2 * WARM_UP_STAGES);
            for (int halvings = WARM_UP_STAGES - 1; halvings >= 0; halvings--) {
                nearEach(stage, halvings % 2 == 1);
                near(Math.max(1, steps.rates.getFirst() >> halvings), stage);
            }
            ingestCores = time("no searches", () -> Thread.sleep(steps.length));
            for (int rate : steps.rates) {
                var _ = time("near at " + rate + " a second", () -> near(rate, steps.length));
            }
            var _ = time("near-each in one window", () -> nearEach(steps.length, false));
            var _ = time("near-each in all windows", () -> nearEach(steps.length, true));
            ingest.throwAnyFailure();
        }
        figures.add("exact: every answer");
        return figures;
    }

    private void loadPast(int inFlight) throws InterruptedException {
        if (cluster.awaitReady()) {
            throw new RequestFailure("this benchmark needs a new cluster on the manual clock");
        }
        List<String> fraud = IntStream.range(0, history.customers)
                .filter(history::isFraud)
                .mapToObj(history::idOf)
                .toList();
        for (int from = 0; from < fraud.size(); from += PAST_BATCH_PAYMENTS) {
            List<String> some = fraud.subList(from, Math.min(fraud.size(), from + PAST_BATCH_PAYMENTS));
            var _ = cluster.postOnce("/v1/tags/" + NearJudge.TAG + "/add", "tags-" + from, Map.of("accounts", some));
        }
        progress.printf(Locale.ROOT, "loading %,d payments%n", history.firstPaymentOf(history.pastWindows));
        try (Tasks senders = new Tasks(inFlight)) {
            for (int window = 0; window < history.pastWindows; window++) {
                int end = history.firstPaymentOf(window + 1);
                for (int next = history.firstPaymentOf(window); next < end; next += PAST_BATCH_PAYMENTS) {
                    send(senders, next, Math.min(end, next + PAST_BATCH_PAYMENTS));
                }
                senders.awaitAll();
                cluster.moveWatermark((window + 1) * PaymentHistory.WINDOW_MS);
            }
        }
        published = cluster.awaitWindow(history.pastWindows - 1).window();
    }

    private void sendLive() throws InterruptedException {
        long startNanos = System.nanoTime();
        try (Tasks senders = new Tasks(LIVE_BATCHES_A_WINDOW);
                Tasks watchers = new Tasks(steps.windows())) {
            for (int live = 0; live < steps.windows(); live++) {
                long window = (long) history.pastWindows + live;
                int first = history.firstPaymentOf(window);
                int count = history.firstPaymentOf(window + 1) - first;
                int batches = Math.min(count, LIVE_BATCHES_A_WINDOW);
                for (int batch = 0; batch < batches; batch++) {
                    sleepUntil(startNanos + live * WINDOW_NANOS + batch * WINDOW_NANOS / batches);
                    send(senders, first + count * batch / batches, first + count * (batch + 1) / batches);
                }
                long endNanos = startNanos + (live + 1) * WINDOW_NANOS;
                senders.awaitAll();
                sleepUntil(endNanos);
                cluster.moveWatermark((window + 1) * PaymentHistory.WINDOW_MS);
                watchers.start(() -> {
                    published = Math.max(cluster.awaitWindow(window).window(), published);
                    tally.lags.recordSince(endNanos);
                });
            }
        }
        throw new RequestFailure("the payments ran out before the searches had ended");
    }

    private void send(Tasks senders, int from, int to) throws InterruptedException {
        senders.start(() -> {
            var _ = cluster.send(history.batch(from, to), null);
        });
    }

    /** Runs and reports one step, with the profiler if stacks are wanted. Returns how many cores the nodes kept busy. */
    private double time(String name, Tasks.Task load) throws IOException, InterruptedException {
        Path stacks = steps.stacks;
        if (stacks == null) {
            return measure(name, load);
        }
        try (Profiler profiler = new Profiler(target.pids())) {
            profiler.start();
            double cores = measure(name, load);
            Files.write(Files.createDirectories(stacks).resolve(name.replace(' ', '-')), profiler.stop());
            return cores;
        }
    }

    private double measure(String name, Tasks.Task load) throws InterruptedException {
        Tally step = new Tally();
        tally = step;
        Duration cpuBefore = target.cpuTime();
        long startNanos = System.nanoTime();
        load.run();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cores = target.cpuTime().minus(cpuBefore).toNanos() / 1e9 / seconds;
        double queries = step.queries.sum();
        String searches = queries == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%,.0f queries a second, of %.1f accounts and %.0f microseconds of CPU each; calls %s; ",
                        queries / seconds,
                        step.accounts.sum() / queries,
                        1e6 * (cores - ingestCores) * seconds / queries,
                        step.calls);
        figures.add(String.format(Locale.ROOT, "%s: %slag %s; %.1f cores", name, searches, step.lags, cores));
        progress.println(figures.getLast());
        return cores;
    }

    /** Calls {@code /near} at a fixed rate. Each call is timed from when it was due, and not from when it was sent. */
    private void near(int rate, Duration length) throws InterruptedException {
        String query = "/near?hops=%d&max_degree=%d&limit=%d".formatted(search.hops, search.maxDegree, search.limit)
                + search.kinds.stream().map(kind -> "&kind=" + kind).collect(Collectors.joining());
        long startNanos = System.nanoTime();
        try (Tasks callers = new Tasks(MAX_CALLS)) {
            for (long call = 0; call < rate * length.toMillis() / 1_000; call++) {
                long dueNanos = startNanos + call * 1_000_000_000 / rate;
                sleepUntil(dueNanos);
                callers.start(() -> {
                    int customer = history.account(anyPaymentThrough(published), 0);
                    JsonNode reply = cluster.read("/v1/accounts/" + history.idOf(customer) + query);
                    tally.calls.recordSince(dueNanos);
                    tally.add(judge.checkListed(customer, reply));
                });
            }
            callers.awaitAll();
        }
    }

    /**
     * Calls {@code /near-each} for a while, with one call under way for each node. With {@code inAllWindows}, each query is for the
     * window of its own payment.
     */
    private void nearEach(Duration length, boolean inAllWindows) throws InterruptedException {
        long endNanos = System.nanoTime() + length.toNanos();
        try (Tasks callers = new Tasks(cluster.nodes().count())) {
            while (System.nanoTime() < endNanos) {
                callers.start(() -> callNearEach(inAllWindows));
            }
            callers.awaitAll();
        }
    }

    private void callNearEach(boolean inAllWindows) throws InterruptedException {
        long latest = published;
        int[] payments = IntStream.generate(() -> anyPaymentThrough(latest))
                .limit(steps.queries)
                .toArray();
        long[] windows = new long[payments.length];
        List<Map<String, Object>> queries = new ArrayList<>();
        for (int i = 0; i < payments.length; i++) {
            windows[i] = inAllWindows ? history.timeOf(payments[i]) / PaymentHistory.WINDOW_MS : latest;
            queries.add(Map.of(
                    "account",
                    history.idOf(history.account(payments[i], 0)),
                    "before",
                    (windows[i] + 1) * PaymentHistory.WINDOW_MS));
        }
        long startNanos = System.nanoTime();
        JsonNode results = cluster.ask(
                        "/v1/near-each",
                        Map.of(
                                "queries",
                                queries,
                                "hops",
                                search.hops,
                                "kinds",
                                search.kinds,
                                "max_degree",
                                search.maxDegree,
                                "limit",
                                search.limit))
                .required("results");
        tally.calls.recordSince(startNanos);
        for (int i = 0; i < payments.length; i++) {
            tally.add(judge.checkCounted(history.account(payments[i], 0), windows[i], results.required(i)));
        }
    }

    private int anyPaymentThrough(long window) {
        return ThreadLocalRandom.current().nextInt(history.firstPaymentOf(window + 1));
    }

    private static void sleepUntil(long nanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(Math.max(0, nanos - System.nanoTime())));
    }
}
