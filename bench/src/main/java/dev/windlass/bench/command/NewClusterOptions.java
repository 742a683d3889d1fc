package dev.windlass.bench.command;

import dev.windlass.bench.desk.Windlass;
import dev.windlass.bench.run.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a benchmark starts when it is not given one. */
final class NewClusterOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "Nodes of a new cluster.")
    int nodes;

    @Option(names = "--job", description = "The job of a new cluster: contraction or propagation.")
    @Nullable
    String job;

    @Option(names = "--port", description = "The first port of a new cluster, or 0 to find free ones.")
    int port;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Holds a new cluster's data, which is deleted afterwards.")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "Passed on to 'windlass cluster'.")
    @Nullable
    List<String> passedOn;

    @Option(
            names = "--launcher",
            paramLabel = "PROGRAM",
            description = "Starts a new cluster with another release's 'windlass'.")
    @Nullable
    String launcher;

    NewClusterOptions() {
        this(5);
    }

    NewClusterOptions(int nodes) {
        this.nodes = nodes;
    }

    LocalCluster start(Duration window, String... settings) throws IOException {
        List<String> options = new ArrayList<>(List.of(settings));
        options.add("--window=" + window.toMillis() + "ms");
        if (job != null) {
            options.add("--job=" + job);
        }
        if (passedOn != null) {
            options.addAll(passedOn);
        }
        return new LocalCluster(launcher == null ? Windlass.launcher() : launcher, scratch, nodes, port, options);
    }
}
