package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.LookupLog;
import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Asker;
import dev.windlass.bench.load.LookupLoad;
import dev.windlass.bench.load.PipelinedLoad;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Tasks;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Scramble;
import dev.windlass.traffic.TrafficWindow;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Times small lookups at one rate after another, while ingest runs. */
public final class LookupsBenchmark {
    /** The stages of the warm-up. The rate doubles with each, since cold nodes would fall far behind at the full rate. */
    private static final int WARM_UP_STAGES = 4;

    /** One in this many of the preloaded accounts gets a tag. */
    private static final int ACCOUNTS_PER_TAGGED = 100;

    private static final int TAGGED_PER_CALL = 100_000;

    private final Run run;
    private final @Nullable Drumbeat faults;
    private final Plan plan;
    private final long preloaded;
    private final List<String> figures = new ArrayList<>();

    /** How many accounts the lookups have just now. */
    private volatile List<Integer> sizes = List.of();

    /** If {@code faults} is null, no step may ask for a fault. */
    public LookupsBenchmark(Run run, long preloaded, @Nullable Drumbeat faults) {
        this.faults = faults;
        this.run = run;
        this.plan = run.plan();
        this.preloaded = preloaded;
    }

    /**
     * How the lookups are sent: by {@code pipelines} clients of the Redis protocol, or if that is 0, over {@code connections} HTTP
     * connections.
     */
    public record Clients(int connections, int pipelines) {}

    /** One timed step: {@code rate} lookups a second, of {@code ids} ids each, while nodes suffer one kind of fault or none. */
    public record Step(int rate, int ids, Drumbeat.Kind fault) {}

    /**
     * Runs the benchmark. The warm-up rises to the last step's rate. Then comes a step without lookups, which shows what ingest
     * alone costs.
     */
    public void run(List<Step> steps, Duration warmUp, Duration length, Clients clients, boolean plain)
            throws InterruptedException {
        sizes = steps.stream().map(Step::ids).distinct().toList();
        Sender sender = new Sender(run.cluster());
        List<LookupLog> logs = new ArrayList<>();
        Supplier<Consumer<Lookup>> newLog = () -> {
            logs.add(new LookupLog(plan.spelling()));
            return logs.getLast()::add;
        };
        List<URI> urls = run.target().urls();
        try (Tasks ingest = new Tasks(1);
                LookupLoad byHttp = new LookupLoad(this::accounts, newLog.get());
                PipelinedLoad pipelined = new PipelinedLoad(
                        urls, run.target().login(), clients.pipelines, Share.ALL, this::accounts, newLog)) {
            ingest.start(() -> sender.sendOnTime(run.batches(), plain));
            run.cluster().awaitWindow(Math.max(tag(), plan.measured().getFirst().number()));
            if (clients.pipelines == 0) {
                byHttp.connect(urls, run.target().login(), clients.connections, clients.connections);
            }
            time(clients.pipelines == 0 ? byHttp : pipelined, steps, warmUp, length);
            ingest.throwAnyFailure();
            if (System.currentTimeMillis() > plan.endMs(plan.measured().getLast())) {
                throw new RequestFailure("the ingest ended before the lookups did: raise --windows");
            }
        }
        run.progress().println("checking the answers");
        Audit audit = new Audit(plan);
        audit.noteTagged(tagged().toArray());
        logs.forEach(log -> log.fileWith(audit, "lookups"));
        run.out().println(audit.judge());
        run.out().println(sender.report());
        figures.forEach(run.out()::println);
    }

    /** Tags some preloaded accounts, and returns the first window that shows all of those tags. */
    private long tag() throws InterruptedException {
        long window = 0;
        for (List<String> some : tagged().mapToObj(plan::account)
                .gather(Gatherers.windowFixed(TAGGED_PER_CALL))
                .toList()) {
            window = run.cluster()
                    .postOnce("/v1/tags/" + LookupLog.TAG + "/add", "tag-" + some.getFirst(), Map.of("accounts", some))
                    .required("window")
                    .asLong();
        }
        return window;
    }

    /** Returns the indexes of the preloaded accounts that get the tag. */
    private LongStream tagged() {
        return LongStream.range(0, preloaded / ACCOUNTS_PER_TAGGED).map(number -> number * ACCOUNTS_PER_TAGGED);
    }

    private void time(Asker load, List<Step> steps, Duration warmUp, Duration length) throws InterruptedException {
        for (int halvings = WARM_UP_STAGES - 1; halvings >= 0; halvings--) {
            var _ = load.run(steps.getLast().rate >> halvings, warmUp.dividedBy(WARM_UP_STAGES));
        }
        Usage start = Usage.soFar(run.target());
        var _ = load.run(0, length);
        Usage ofIngest = Usage.soFar(run.target()).minus(start);
        // The nodes' processor time can be read only for local nodes, and only until one has been killed.
        boolean knowsNodesTime = !run.target().pids().isEmpty();
        for (Step step : steps) {
            sizes = List.of(step.ids);
            knowsNodesTime &= step.fault == Drumbeat.Kind.NONE || step.fault == Drumbeat.Kind.PAUSE;
            Usage before = Usage.soFar(run.target());
            try (Tasks strikes = new Tasks(1)) {
                strikes.start(() -> strike(step.fault, length));
                LookupLoad.Outcome outcome = load.run(step.rate, length);
                note(
                        step,
                        length,
                        outcome,
                        Usage.soFar(run.target()).minus(before).minus(ofIngest),
                        knowsNodesTime);
                strikes.awaitAll();
            }
        }
    }

    private void strike(Drumbeat.Kind kind, Duration length) throws InterruptedException {
        long now = System.currentTimeMillis();
        if (faults != null) {
            faults.run(run.cluster(), kind, now, now + length.toMillis(), plan.windowMs(), run.progress());
        }
    }

    private List<String> accounts(long lookup) {
        List<Integer> mix = sizes;
        int size = mix.get((int) Scramble.below(Scramble.apply(lookup), mix.size()));
        return LongStream.range(lookup * size, (lookup + 1) * size)
                .mapToObj(this::account)
                .toList();
    }

    /**
     * Picks an account. Half are any account of the preload. The others are ends of this or the last window's links, so some are
     * very busy and some not yet seen.
     */
    private String account(long number) {
        long bits = Scramble.draw(preloaded, number);
        if (number % 2 == 0) {
            return plan.account(Scramble.below(bits, preloaded));
        }
        long sinceStartMs =
                System.currentTimeMillis() - plan.startMs(plan.measured().getFirst());
        TrafficWindow sent = plan.measured()
                .get(Math.clamp(
                        sinceStartMs / plan.windowMs() - (number % 8 < 6 ? 1 : 0),
                        0,
                        plan.measured().size() - 1))
                .traffic();
        long link = sent.link((int) Scramble.below(bits, sent.links()));
        return plan.account(number % 4 == 1 ? Link.src(link) : Link.dst(link));
    }

    private void note(
            Step step, Duration length, LookupLoad.Outcome outcome, Usage beyondIngest, boolean knowsNodesTime) {
        long answered = outcome.latencies().count();
        String cost = !knowsNodesTime
                ? ""
                : String.format(Locale.ROOT, "%.1f in the nodes and ", 1e6 * beyondIngest.nodesSeconds() / answered);
        figures.add(String.format(
                Locale.ROOT,
                "%,d a second%s: %,.0f answered, %s, %,d refusals; microseconds of CPU for each: %s%.0f in the client; ids in each: %d; %s",
                step.rate,
                step.fault == Drumbeat.Kind.NONE ? "" : ", " + step.fault,
                answered * 1e3 / length.toMillis(),
                outcome.latencies(),
                outcome.refusals(),
                cost,
                1e6 * beyondIngest.clientSeconds() / answered,
                step.ids,
                Machine.load()));
        run.progress().println("not yet checked: " + figures.getLast());
    }
}
