package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.check.Witness;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.Nodes;
import dev.windlass.bench.load.Batches;
import dev.windlass.bench.run.LocalCluster;
import dev.windlass.bench.run.Run;
import dev.windlass.bench.run.Target;
import dev.windlass.client.Login;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works with a cluster: a running one, or else one that it starts. */
abstract class ClusterCommand implements Callable<Integer> {
    private static final Duration TIME_TO_GET_READY = Duration.ofSeconds(1);

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    TrafficOptions traffic = new TrafficOptions();

    @Option(
            names = "--url",
            split = ",",
            description = "The nodes of a running cluster. A secured one needs WINDLASS_TOKEN and WINDLASS_CA.")
    @Nullable
    List<URI> urls;

    @Option(names = "--cluster", paramLabel = "DIR", description = "The folder of a running 'windlass cluster'.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--patience",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "Fails if one call or window takes longer.")
    Duration patience = Duration.ZERO;

    @Option(names = "--in-flight", paramLabel = "N", description = "Concurrent requests when sending at full speed.")
    int inFlight = 16;

    @Option(
            names = "--export-every",
            paramLabel = "N",
            description = "Checks all labels of the last window and of every Nth before it, or of none if 0. "
                    + "Counts and a sample of accounts are checked for every window.")
    int exportEvery = 5;

    /** Does the command's work. {@code runs} places the measured windows at or after a time, in ms since 1970. */
    abstract void execute(LongFunction<Run> runs) throws IOException, InterruptedException;

    /** Starts a cluster, when none was named. */
    LocalCluster startCluster() throws IOException {
        throw new IllegalArgumentException("name a running cluster with --url or --cluster");
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        require(inFlight > 0, "--in-flight must be above 0");
        require(urls == null || clusterDirectory == null, "give --url or --cluster, not both");
        // Bad options are refused before a cluster is started.
        var _ = traffic.batches(0);
        if (urls != null) {
            executeOn(new Target(urls, List.of(), List.of(), Login.fromEnvironment()));
        } else if (clusterDirectory != null) {
            executeOn(Target.read(clusterDirectory));
        } else {
            try (LocalCluster cluster = startCluster()) {
                executeOn(cluster.awaitStart());
            }
        }
        return 0;
    }

    /** Loads any preload and goes live. Returns the time from which traffic can be sent. */
    final long prepareWallClock(Run run) throws InterruptedException {
        if (traffic.preload > 0) {
            run.preload(inFlight);
            run.cluster().switchToWallClock();
        } else {
            run.cluster().awaitReady();
        }
        return System.currentTimeMillis() + TIME_TO_GET_READY.toMillis();
    }

    private void executeOn(Target target) throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        PrintWriter progress = spec.commandLine().getErr();
        try (Nodes nodes = new Nodes(target.urls(), target.login(), patience)) {
            ClusterClient cluster = new ClusterClient(nodes);
            execute(startMs -> {
                Batches batches = traffic.batches(startMs);
                return new Run(
                        target, cluster, batches, new Witness(cluster, batches.plan(), exportEvery), out, progress);
            });
        }
    }
}
