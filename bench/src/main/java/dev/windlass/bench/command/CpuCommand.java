package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.load.Producers;
import dev.windlass.bench.run.CpuBenchmark;
import dev.windlass.bench.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench cpu}. */
@Command(name = "cpu", description = "Measures the nodes' processor time for a link at full speed, by stage.")
public final class CpuCommand extends ManualClockCommand {
    @Option(names = "--warm-up", paramLabel = "N", description = "How many of the --windows are sent before measuring.")
    int warmWindows = 3;

    /**
     * Saves the few percent that the profiler costs. It is off because the stages are what this benchmark is for. Turn it on to compare
     * totals. See journal/decisions/ingest/cost-of-a-link.md.
     */
    @Option(names = "--no-stages", description = "Measures only the total, without the profiler.")
    boolean noStages;

    @Option(names = "--stacks", paramLabel = "FILE", description = "Keeps the profiler's stacks, as for a flame graph.")
    @Nullable
    Path stacksFile;

    @Option(
            names = "--producers",
            paramLabel = "N",
            description = "Measures small requests, as with --batch 5: so many senders keep a connection each.")
    int producers;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests a second of all --producers. Default: full speed.")
    int rate;

    @Override
    void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
        Run run = runs.apply(0);
        require(!run.target().pids().isEmpty(), "the nodes must run on this machine: give --cluster in place of --url");
        require(warmWindows >= 0 && warmWindows < traffic.windows, "--warm-up must leave some of the --windows");
        require(
                producers >= 0 && (rate == 0 || (rate > 0 && producers > 0)),
                "--rate needs --producers, and both must be above 0");
        try (Producers all =
                new Producers(run.cluster(), run.target().urls(), run.target().login(), producers, rate)) {
            CpuBenchmark benchmark =
                    new CpuBenchmark(run, inFlight, Optional.of(all).filter(_ -> producers > 0), warmWindows);
            if (noStages) {
                benchmark.run();
            } else {
                benchmark.runByStage(Optional.ofNullable(stacksFile));
            }
        }
    }
}
