package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.Nodes;
import dev.windlass.bench.run.Target;
import dev.windlass.client.Login;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works with a cluster: a running one, or else one that it starts. */
abstract class TargetCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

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

    /** Refuses bad options, before a cluster is started. */
    abstract void checkOptions();

    abstract void executeOn(Target target, ClusterClient cluster, PrintWriter out, PrintWriter progress)
            throws IOException, InterruptedException;

    /** Starts a cluster, when none was named. */
    LocalCluster startCluster() throws IOException, InterruptedException {
        throw new IllegalArgumentException("name a running cluster with --url or --cluster");
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        require(inFlight > 0, "--in-flight must be above 0");
        require(urls == null || clusterDirectory == null, "give --url or --cluster, not both");
        checkOptions();
        if (urls != null) {
            connectTo(new Target(urls, List.of(), List.of(), Login.fromEnvironment()));
        } else if (clusterDirectory != null) {
            connectTo(Target.read(clusterDirectory));
        } else {
            try (LocalCluster cluster = startCluster()) {
                connectTo(Target.read(cluster.folder()));
            }
        }
        return 0;
    }

    private void connectTo(Target target) throws IOException, InterruptedException {
        try (Nodes nodes = new Nodes(target.urls(), target.login(), patience)) {
            executeOn(
                    target,
                    new ClusterClient(nodes),
                    spec.commandLine().getOut(),
                    spec.commandLine().getErr());
        }
    }
}
