package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.fault.Injector;
import dev.windlass.bench.fault.NodeProcesses;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.run.LocalCluster;
import dev.windlass.bench.run.Run;
import dev.windlass.bench.run.WallBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code windlass bench wall}. */
@Command(name = "wall", description = "Sends --links in each --window at an even rate, on the wall clock.")
public final class WallCommand extends ClusterCommand {
    @Mixin
    NewClusterOptions newCluster = new NewClusterOptions();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Option(names = "--grace", paramLabel = "DURATION", defaultValue = "5s", description = "The cluster's grace.")
    Duration grace = Duration.ZERO;

    @Option(names = "--straggle", paramLabel = "DURATION", description = "Sends every fiftieth batch this much later.")
    Duration straggle = Duration.ZERO;

    @Option(names = "--plain", description = "Sends plain batches, and not as a named writer.")
    boolean plain;

    @Option(names = "--analysts", paramLabel = "N", description = "Analysts, who each look up an account a second.")
    int analysts;

    @Option(
            names = "--start",
            paramLabel = "MS",
            description = "Begins with the first window from this time, in ms since 1970, on a cluster that is on the "
                    + "wall clock and already holds any preload.")
    @Nullable
    Long startMs;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            defaultValue = "0/1",
            description =
                    "Sends only this share of the batches. Share 0 also measures lag, runs the analysts and checks.")
    Share share = Share.ALL;

    private @Nullable LocalCluster ownCluster;

    @Override
    LocalCluster startCluster() throws IOException {
        require(startMs == null && share.of() == 1, "--start and --share need a running cluster");
        faults.check(newCluster.nodes, traffic);
        ownCluster = newCluster.start(
                traffic.window,
                "--grace=" + grace.toMillis() + "ms",
                traffic.preload > 0 ? "--clock=manual" : "--clock=wall");
        return ownCluster;
    }

    @Override
    void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
        if (faults.kinds.isEmpty()) {
            measure(runs, null);
        } else if (ownCluster == null) {
            throw new IllegalArgumentException("--faults strikes only a cluster that the benchmark starts itself");
        } else {
            try (NodeProcesses processes = ownCluster.processes()) {
                measure(runs, faults.injector(processes));
            }
        }
    }

    private void measure(LongFunction<Run> runs, @Nullable Injector injector) throws InterruptedException {
        new WallBenchmark(runs.apply(startMs == null ? prepare(runs.apply(0)) : agreedStart(startMs)), grace, injector)
                .run(share, analysts, straggle, plain);
    }

    private long prepare(Run run) throws InterruptedException {
        require(share.of() == 1, "processes that share the load need the same --start");
        return prepareWallClock(run);
    }

    private static long agreedStart(long startMs) {
        require(startMs > System.currentTimeMillis(), "--start has passed");
        return startMs;
    }
}
