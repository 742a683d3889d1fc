package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.load.LiveSender;
import dev.windlass.bench.load.LiveSender.Outcome;
import dev.windlass.bench.load.Lookout;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Tasks;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Times each link from its acknowledgement until a lookup shows it. After a warm-up, each kind of fault gets as many windows. */
public final class FreshBenchmark {
    private record Phase(Drumbeat.Kind kind, long fromMs, long untilMs) {
        boolean holds(long timeMs) {
            return timeMs >= fromMs && timeMs < untilMs;
        }
    }

    private final Run run;
    private final List<Phase> phases = new ArrayList<>();
    private final Audit audit;
    private final Queue<Long> retriesMs = new ConcurrentLinkedQueue<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final Map<Long, Long> shownNanos = new HashMap<>();
    private final Map<Phase, Integer> strikes = new HashMap<>();

    public FreshBenchmark(Run run, int warmUpWindows, List<Drumbeat.Kind> kinds) {
        this.run = run;
        this.audit = new Audit(run.plan());
        Plan plan = run.plan();
        long lengthMs = (plan.measured().size() - warmUpWindows) / kinds.size() * plan.windowMs();
        long fromMs = plan.startMs(plan.measured().get(warmUpWindows));
        for (Drumbeat.Kind kind : kinds) {
            phases.add(new Phase(kind, fromMs, fromMs + lengthMs));
            fromMs += lengthMs;
        }
    }

    /** {@code faults} is null if there are none. */
    public void run(@Nullable Drumbeat faults, boolean plain) throws InterruptedException {
        ClientOptions options = ClientOptions.defaults().withLogin(run.target().login());
        ClientOptions sending =
                options.withAutomaticHolds(!plain).withOnRetry(_ -> retriesMs.add(System.currentTimeMillis()));
        try (WindlassClient sender = new WindlassClient(run.target().urls(), sending);
                WindlassClient reader = new WindlassClient(run.target().urls(), options);
                Tasks tasks = new Tasks(3)) {
            tasks.start(() -> outcomes.addAll(new LiveSender(sender, run.batches()).run()));
            tasks.start(() -> shownNanos.putAll(
                    new Lookout(reader, run.plan()).run(answer -> audit.add(new Claim.Account("when new", answer)))));
            if (faults != null) {
                tasks.start(() -> strike(faults));
            }
            tasks.awaitAll();
        }
        String load = Machine.load();
        outcomes.forEach(outcome -> audit.leaveOut(outcome.window(), outcome.late()));
        describeWindows();
        run.out().println(run.check(audit));
        report(load);
    }

    private void strike(Drumbeat faults) throws InterruptedException {
        for (Phase phase : phases) {
            strikes.put(
                    phase,
                    faults.run(
                            run.cluster(),
                            phase.kind(),
                            phase.fromMs(),
                            phase.untilMs(),
                            run.plan().windowMs(),
                            run.progress()));
        }
    }

    /** Shows where the time went. The cluster's times are by its own clock. */
    private void describeWindows() throws InterruptedException {
        long originMs = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
        Map<Long, Long> answeredNanos = outcomes.stream()
                .collect(Collectors.toMap(outcome -> outcome.window().number(), Outcome::answeredNanos, Math::max));
        for (Plan.Window window : run.plan().measured()) {
            long endMs = run.plan().endMs(window);
            var summary = run.cluster().read("/v1/windows/" + window.number());
            run.progress()
                    .printf(
                            Locale.ROOT,
                            "window %d, ms after its end: last verdict %d, closed %d, published %d, shown %d%n",
                            window.number(),
                            originMs + answeredNanos.getOrDefault(window.number(), 0L) / 1_000_000 - endMs,
                            summary.required("closed_at").asLong() - endMs,
                            summary.required("published_at").asLong() - endMs,
                            originMs + shownNanos.getOrDefault(window.number(), 0L) / 1_000_000 - endMs);
        }
    }

    private void report(String load) {
        run.out().println("from a link's acknowledgement until a lookup shows it; " + load);
        run.out().println(Freshness.header("faults"));
        for (Phase phase : phases) {
            List<Outcome> own = outcomes.stream()
                    .filter(outcome -> phase.holds(run.plan().startMs(outcome.window())))
                    .toList();
            String name = phase.kind() == Drumbeat.Kind.NONE ? "none" : strikes.get(phase) + " x " + phase.kind();
            run.out()
                    .println(Freshness.of(own, shownNanos)
                            .row(name, retriesMs.stream().filter(phase::holds).count()));
        }
    }
}
