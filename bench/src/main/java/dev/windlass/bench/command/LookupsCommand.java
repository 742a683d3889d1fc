package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.run.LookupsBenchmark;
import dev.windlass.bench.run.Run;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench lookups}. */
@Command(
        name = "lookups",
        description = "Times small lookups at each of some --rates, after a --preload and while --links arrive in"
                + " each --window. The ingest stops with the lookups, and must not need more than --windows.")
public final class LookupsCommand extends ManualClockCommand {
    @Option(
            names = "--rates",
            paramLabel = "N",
            split = ",",
            defaultValue = "5000,20000,50000",
            description = "Lookups a second, in one step after another.")
    List<Integer> rates = List.of();

    @Option(names = "--step-windows", paramLabel = "N", description = "The length of each step.")
    int stepWindows = 3;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description =
                    "Windows that rise to the last rate, before the first step. Nodes take 90 s to reach their speed.")
    int warmUpWindows = 3;

    @Option(names = "--connections", paramLabel = "N", description = "Connections to all nodes together.")
    int connections = 500;

    @Option(
            names = "--pipelines",
            paramLabel = "N",
            description = "Looks up by the Redis protocol, from so many clients that each pipeline their calls.")
    int pipelines;

    @Option(
            names = "--per-lookup",
            paramLabel = "N",
            split = ",",
            defaultValue = "1",
            description = "Accounts in each lookup. More than one go by POST. Each number gets all --rates.")
    List<Integer> ids = List.of();

    /**
     * Measures lookups beside senders that register no name. It is off because windows wait longer for those after a
     * failure. Turn it on to repeat the runs in journal/decisions/reads/lookups-near-the-floor.md.
     */
    @Option(names = "--plain", description = "Sends plain batches, and not as a named writer.")
    boolean plain;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            defaultValue = "none",
            description = "What strikes a new cluster in one step after another: ${COMPLETION-CANDIDATES}.")
    List<Drumbeat.Kind> faults = List.of();

    @Option(
            names = "--fault-every",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "How often a step with faults strikes.")
    Duration every = Duration.ZERO;

    @Option(
            names = "--fault-length",
            paramLabel = "DURATION",
            defaultValue = "3s",
            description = "How long the victims stay away.")
    Duration length = Duration.ZERO;

    private @Nullable Drumbeat drumbeat;

    @Override
    void checkOptions() {
        super.checkOptions();
        require(
                traffic.preload > 0
                        && stepWindows > 0
                        && connections > 0
                        && pipelines >= 0
                        && ids.stream().allMatch(count -> count > 0)
                        && rates.stream().allMatch(rate -> rate > 0),
                "--preload, --rates, --step-windows, --connections and --per-lookup must be above 0");
        Drumbeat.checkPace(every, length);
        require(
                (urls == null && clusterDirectory == null) || faults.stream().allMatch(Drumbeat.Kind.NONE::equals),
                "--faults needs a new cluster");
    }

    @Override
    LocalCluster startCluster() throws IOException, InterruptedException {
        LocalCluster cluster = faults.contains(Drumbeat.Kind.ZONE)
                ? newCluster.start(traffic.window, "--clock=manual", "--zones=" + LocalCluster.ZONES)
                : super.startCluster();
        drumbeat = new Drumbeat(cluster, every, length);
        return cluster;
    }

    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        List<LookupsBenchmark.Step> steps = new ArrayList<>();
        for (int count : ids) {
            rates.forEach(rate ->
                    steps.add(new LookupsBenchmark.Step(rate, count, faults.get(steps.size() % faults.size()))));
        }
        new LookupsBenchmark(runs.apply(prepareWallClock(runs.apply(0))), traffic.preload, drumbeat)
                .run(
                        steps,
                        traffic.window.multipliedBy(warmUpWindows),
                        traffic.window.multipliedBy(stepWindows),
                        new LookupsBenchmark.Clients(connections, pipelines),
                        plain);
    }
}
