package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.fault.NodeProcesses;
import dev.windlass.bench.run.FreshBenchmark;
import dev.windlass.bench.run.LocalCluster;
import dev.windlass.bench.run.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code windlass bench fresh}. */
@Command(
        name = "fresh",
        description = "Times links from their acknowledgement until a lookup shows them, while nodes fail.",
        defaultValueProvider = FreshCommand.Defaults.class)
public final class FreshCommand extends ClusterCommand {
    /** The options that all commands share have other defaults here. */
    static final class Defaults implements IDefaultValueProvider {
        private static final Map<String, String> VALUES = Map.of(
                "--window", "1s",
                "--windows", "210",
                "--links", "50000",
                "--batch", "500",
                "--export-every", "100");

        @Override
        public @Nullable String defaultValue(ArgSpec argument) {
            return argument instanceof OptionSpec option ? VALUES.get(option.longestName()) : null;
        }
    }

    @Mixin
    NewClusterOptions newCluster = new NewClusterOptions(6);

    @Option(names = "--grace", paramLabel = "DURATION", defaultValue = "0s", description = "The cluster's grace.")
    Duration grace = Duration.ZERO;

    @Option(names = "--plain", description = "Sends plain batches, and leaves the cluster's waits for those on.")
    boolean plain;

    @Option(names = "--warm-up", paramLabel = "N", description = "How many of the first windows are left out.")
    int warmUp = 30;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            defaultValue = "none,pause,kill",
            description = "Each of these gets an equal share of the other windows: ${COMPLETION-CANDIDATES}.")
    List<Drumbeat.Kind> kinds = new ArrayList<>();

    @Option(
            names = "--fault-every",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "How often a node is struck. Every third is the coordinator.")
    Duration every = Duration.ZERO;

    @Option(
            names = "--fault-length",
            paramLabel = "DURATION",
            defaultValue = "5s",
            description = "How long a killed or paused node stays away.")
    Duration length = Duration.ZERO;

    private @Nullable LocalCluster ownCluster;

    @Override
    LocalCluster startCluster() throws IOException {
        require(newCluster.nodes > 1 || !hasFaults(), "--faults needs more than one node");
        List<String> settings = new ArrayList<>(
                List.of("--grace=" + grace.toMillis() + "ms", traffic.preload > 0 ? "--clock=manual" : "--clock=wall"));
        if (kinds.contains(Drumbeat.Kind.ZONE)) {
            settings.add("--zones=" + Drumbeat.ZONES);
        }
        if (!plain) {
            settings.add("--max-retry-wait=0s");
        }
        ownCluster = newCluster.start(traffic.window, settings.toArray(String[]::new));
        return ownCluster;
    }

    @Override
    void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
        require(ownCluster != null || !hasFaults(), "a running cluster needs --faults none");
        FreshBenchmark benchmark = new FreshBenchmark(runs.apply(prepareWallClock(runs.apply(0))), warmUp, kinds);
        if (ownCluster == null) {
            benchmark.run(null, plain);
            return;
        }
        try (NodeProcesses processes = ownCluster.processes()) {
            benchmark.run(new Drumbeat(processes, every, length), plain);
        }
    }

    @Override
    void checkOptions() {
        super.checkOptions();
        require(
                warmUp >= 0 && traffic.windows - warmUp >= kinds.size(),
                "--windows must leave one for each of the --faults, after the --warm-up");
        Drumbeat.checkPace(every, length);
    }

    private boolean hasFaults() {
        return kinds.stream().anyMatch(kind -> kind != Drumbeat.Kind.NONE);
    }
}
