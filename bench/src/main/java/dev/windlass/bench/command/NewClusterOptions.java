package dev.windlass.bench.command;

import dev.windlass.bench.desk.Windlass;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a benchmark starts when it is not given one. */
final class NewClusterOptions {
    // The range of ports to choose from. It lies below those that operating systems give to outgoing connections.
    private static final int LOWEST_PORT = 10_000;
    private static final int HIGHEST_PORT = 20_000;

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

    @Option(
            names = "--node-cores",
            paramLabel = "LIST",
            description = "Keeps a new cluster on these cores, such as 0-23. It needs Linux and taskset.")
    @Nullable
    String cores;

    NewClusterOptions() {
        this(5);
    }

    NewClusterOptions(int nodes) {
        this.nodes = nodes;
    }

    LocalCluster start(Duration window, String... settings) throws IOException, InterruptedException {
        List<String> pinning = cores == null ? List.of() : List.of("taskset", "-c", cores);
        List<String> command = new ArrayList<>(pinning);
        command.addAll(List.of(launcher == null ? Windlass.launcher() : launcher, "cluster"));
        command.add("--nodes=" + nodes);
        command.add("--port=" + (port == 0 ? freePorts(LocalCluster.PORTS_PER_NODE * nodes + 1) : port));
        command.addAll(List.of(settings));
        command.add("--window=" + window.toMillis() + "ms");
        if (job != null) {
            command.add("--job=" + job);
        }
        if (passedOn != null) {
            command.addAll(passedOn);
        }
        LocalCluster cluster = LocalCluster.temporary(scratch, command);
        cluster.processes().startThrough(pinning);
        return cluster;
    }

    private static int freePorts(int count) throws IOException {
        int first = ThreadLocalRandom.current().nextInt(LOWEST_PORT, (LOWEST_PORT + HIGHEST_PORT) / 2);
        for (int port = first; port < HIGHEST_PORT; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            } catch (IOException taken) {
                first = port + 1;
            }
            if (port + 1 - first == count) {
                return first;
            }
        }
        throw new IOException("found no " + count + " free ports in a row: give --port");
    }
}
