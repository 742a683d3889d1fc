package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Producers;
import dev.windlass.bench.profile.Profiler;
import dev.windlass.bench.profile.Stages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Measures the nodes' processor time for a link, over one unbroken stretch of windows at full speed. So it includes the work that
 * nodes do between windows, such as writing images, and little of the cost of being idle.
 */
public final class CpuBenchmark {
    private final Run run;
    private final int inFlight;
    private final Optional<Producers> producers;
    private final Run.WindowSender sender;
    private final List<Plan.Window> warming;
    private final List<Plan.Window> measured;

    public CpuBenchmark(Run run, int inFlight, Optional<Producers> producers, int warmWindows) {
        this.producers = producers;
        this.sender = producers
                .<Run.WindowSender>map(all -> window -> all.send(
                        run.batches().count(window), number -> run.batches().make(window, number)))
                .orElse(run.atFullSpeed(inFlight));
        this.run = run;
        this.inFlight = inFlight;
        List<Plan.Window> windows = run.plan().measured();
        this.warming = windows.subList(0, warmWindows);
        this.measured = windows.subList(warmWindows, windows.size());
    }

    /** Without the profiler, which costs a few percent. */
    public void run() throws InterruptedException {
        warmUp();
        report(measure(), List.of());
    }

    /** {@code stacksFile} takes the samples, as for a flame graph. */
    public void runByStage(Optional<Path> stacksFile) throws IOException, InterruptedException {
        try (Profiler profiler = new Profiler(run.target().pids())) {
            warmUp();
            profiler.start();
            Stretch stretch = measure();
            List<String> stacks = profiler.stop();
            if (stacksFile.isPresent()) {
                Files.write(stacksFile.get(), stacks);
            }
            report(stretch, stacks);
        }
    }

    private record Stretch(List<WindowSummary> windows, Usage usage, double seconds, long residentBytes) {}

    private void warmUp() throws InterruptedException {
        run.preload(inFlight);
        run.sendInARow(warming, sender, summary -> run.progress().println("warming up: window " + summary.window()));
    }

    private Stretch measure() throws InterruptedException {
        producers.ifPresent(Producers::lap);
        List<WindowSummary> windows = new ArrayList<>();
        Usage before = Usage.soFar(run.target());
        long startNanos = System.nanoTime();
        run.sendInARow(measured, sender, windows::add);
        return new Stretch(
                windows,
                Usage.soFar(run.target()).minus(before),
                Run.secondsSince(startNanos),
                run.target().residentBytes());
    }

    private void report(Stretch stretch, List<String> stacks) throws InterruptedException {
        run.out().println(run.check(new Audit(run.plan())));
        long links = stretch.windows().stream().mapToLong(WindowSummary::links).sum();
        double nanos = 1e9 * stretch.usage().nodesSeconds() / links;
        if (!stacks.isEmpty()) {
            Stages.sharesOf(stacks)
                    .forEach((stage, share) -> run.out().printf(Locale.ROOT, "%-28s %6.0f ns%n", stage, share * nanos));
            run.out()
                    .printf(
                            Locale.ROOT,
                            "%.0f%% of that was in code that is not optimised%n",
                            100 * Stages.unoptimisedShareOf(stacks));
        }
        run.out()
                .printf(
                        Locale.ROOT,
                        "%,d links in %.1f s, at %,d to %,d accounts, in %,d MiB; the client took %.0f ns a link%n",
                        links,
                        stretch.seconds(),
                        stretch.windows().getFirst().accounts(),
                        stretch.windows().getLast().accounts(),
                        stretch.residentBytes() >> 20,
                        1e9 * stretch.usage().clientSeconds() / links);
        if (producers.isPresent()) {
            long requests = measured.stream().mapToLong(run.batches()::count).sum();
            run.out().println(producers.get().lap());
            run.out()
                    .printf(
                            Locale.ROOT,
                            "%,.0f requests a second, at %.0f microseconds of the nodes each%n",
                            requests / stretch.seconds(),
                            1e6 * stretch.usage().nodesSeconds() / requests);
        }
        run.out().printf(Locale.ROOT, "processor time of the nodes: %.0f ns a link%n", nanos);
    }
}
