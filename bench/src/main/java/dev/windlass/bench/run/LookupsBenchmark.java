package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.LookupLog;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.LookupLoad;
import dev.windlass.bench.load.PipelinedLoad;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import dev.windlass.bench.load.Tasks;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Scramble;
import dev.windlass.traffic.TrafficWindow;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Times small lookups at one rate after another, while ingest runs. */
public final class LookupsBenchmark {
    /** The rate doubles with each, since cold nodes would fall far behind the full one. */
    private static final int WARM_UP_STAGES = 4;

    private final Run run;
    private final Plan plan;
    private final long preloaded;
    private final List<String> figures = new ArrayList<>();

    /** How many accounts the lookups have just now. */
    private volatile List<Integer> sizes = List.of();

    public LookupsBenchmark(Run run, long preloaded) {
        this.run = run;
        this.plan = run.plan();
        this.preloaded = preloaded;
    }

    /** How the lookups are sent: over so many connections of HTTP, or else by so many pipelining clients. */
    public record Clients(int connections, int pipelines) {}

    private interface Load {
        LookupLoad.Outcome run(int rate, Duration length) throws InterruptedException;
    }

    /** The warm-up rises to the last rate. The step after it has no lookups, and shows what ingest alone costs. */
    public void run(
            List<Integer> rates, Duration warmUp, Duration step, Clients clients, List<Integer> ids, boolean plain)
            throws InterruptedException {
        sizes = ids;
        Sender sender = new Sender(run.cluster());
        List<LookupLog> logs = new ArrayList<>();
        Supplier<Consumer<Lookup>> newLog = () -> {
            logs.add(new LookupLog(plan.spelling()));
            return logs.getLast()::add;
        };
        List<URI> urls = run.target().urls();
        try (Tasks ingest = new Tasks(1);
                LookupLoad byHttp = new LookupLoad(this::accounts, newLog.get());
                PipelinedLoad pipelined =
                        new PipelinedLoad(urls, run.target().login(), clients.pipelines, this::accounts, newLog)) {
            ingest.start(() -> sender.sendOnTime(run.batches(), plain));
            run.cluster().awaitWindow(plan.measured().getFirst().number());
            if (clients.pipelines == 0) {
                byHttp.connect(urls, run.target().login(), clients.connections, clients.connections);
            }
            time(clients.pipelines == 0 ? byHttp::run : pipelined::run, rates, warmUp, step, ids);
            ingest.throwAnyFailure();
            if (System.currentTimeMillis() > plan.endMs(plan.measured().getLast())) {
                throw new RequestFailure("the ingest ended before the lookups did: raise --windows");
            }
        }
        run.progress().println("checking the answers");
        Audit audit = new Audit(plan);
        logs.forEach(log -> log.fileWith(audit, "lookups"));
        run.out().println(audit.judge());
        run.out().println(sender.report());
        figures.forEach(run.out()::println);
    }

    private void time(Load load, List<Integer> rates, Duration warmUp, Duration step, List<Integer> ids)
            throws InterruptedException {
        for (int halvings = WARM_UP_STAGES - 1; halvings >= 0; halvings--) {
            var _ = load.run(rates.getLast() >> halvings, warmUp.dividedBy(WARM_UP_STAGES));
        }
        Usage start = Usage.soFar(run.target());
        var _ = load.run(0, step);
        Usage ofIngest = Usage.soFar(run.target()).minus(start);
        for (int turn = 0; turn < ids.size() * rates.size(); turn++) {
            int rate = rates.get(turn % rates.size());
            sizes = List.of(ids.get(turn / rates.size()));
            Usage before = Usage.soFar(run.target());
            LookupLoad.Outcome outcome = load.run(rate, step);
            note(rate, step, outcome, Usage.soFar(run.target()).minus(before).minus(ofIngest));
        }
    }

    private List<String> accounts(long lookup) {
        List<Integer> mix = sizes;
        int size = mix.get((int) Scramble.below(Scramble.apply(lookup), mix.size()));
        return LongStream.range(lookup * size, (lookup + 1) * size)
                .mapToObj(this::account)
                .toList();
    }

    /** Half are any of the preload. The others are ends of the links of this window or the last, so some are very busy and some unseen. */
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

    private void note(int rate, Duration step, LookupLoad.Outcome outcome, Usage beyondIngest) {
        long answered = outcome.latencies().count();
        String cost = run.target().pids().isEmpty()
                ? ""
                : String.format(Locale.ROOT, "%.1f in the nodes and ", 1e6 * beyondIngest.nodesSeconds() / answered);
        figures.add(String.format(
                Locale.ROOT,
                "%,d a second: %,.0f answered, %s, %,d refusals; microseconds of CPU for each: %s%.0f in the client; ids in each: %d; %s",
                rate,
                answered * 1e3 / step.toMillis(),
                outcome.latencies(),
                outcome.refusals(),
                cost,
                1e6 * beyondIngest.clientSeconds() / answered,
                sizes.getFirst(),
                Machine.load()));
        run.progress().println("not yet checked: " + figures.getLast());
    }
}
