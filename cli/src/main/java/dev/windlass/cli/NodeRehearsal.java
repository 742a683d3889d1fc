package dev.windlass.cli;

import dev.windlass.cli.local.LoopbackPorts;
import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Starts a cluster again in this process, on loopback, and gives it some work. The launcher has the JVM record which classes that takes and which
 * methods are hot, for the nodes' ahead-of-time cache. It also deletes the temporary directory, which the nodes use to the end.
 */
public final class NodeRehearsal {
    private static final int NODES = 3;
    private static final int FIRST_WINDOWS = 2;
    private static final int WINDOWS = 12;
    private static final int BATCHES_PER_WINDOW = 20;
    private static final int LINKS_PER_BATCH = 1_000;
    private static final int ACCOUNTS = 400_000;
    private static final long WINDOW_MILLIS = 60_000;

    private NodeRehearsal() {}

    /**
     * Runs the rehearsal. Given a directory and a first port, it only runs a first cluster there, whose data the
     * rehearsal then restarts from.
     */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length > 0) {
            runAndExit(Path.of(arguments[0]), Integer.parseInt(arguments[1]), IntStream.range(0, FIRST_WINDOWS));
        }
        Path data = Files.createTempDirectory("windlass-rehearsal-");
        int port = LoopbackPorts.anyFree(NODES);
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> !flag.startsWith("-XX:AOT"))
                .forEach(command::add);
        command.addAll(List.of(
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                NodeRehearsal.class.getName(),
                data.toString(),
                Integer.toString(port)));
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            System.exit(1);
        }
        runAndExit(data, port, IntStream.range(FIRST_WINDOWS, WINDOWS));
    }

    private static void runAndExit(Path data, int port, IntStream windows) {
        List<NodeAddress> addresses =
                NodeConfig.onLoopback(0, NODES, port, data).nodes();
        String nodes = NodeAddress.join(addresses, Port.HTTP);
        // The command returns only if its node cannot start.
        IntStream.range(0, NODES)
                .forEach(id -> Thread.ofPlatform()
                        .daemon()
                        .start(() -> System.exit(Main.execute(
                                "node",
                                "--id=" + id,
                                "--nodes=" + nodes,
                                "--data=" + data.resolve("node-" + id),
                                "--zone=z" + id,
                                "--partitions=9",
                                "--clock=manual",
                                "--memory=640m"))));
        try (WindlassClient client =
                new WindlassClient(URI.create("http://" + addresses.getFirst().hostAndPort(Port.HTTP)))) {
            windows.forEach(window -> publish(client, window));
        } catch (RuntimeException e) {
            System.err.println("The rehearsal has failed: " + e);
            System.exit(1);
        }
        System.exit(0);
    }

    private static void publish(WindlassClient client, int window) {
        SplittableRandom random = new SplittableRandom(window);
        for (int batch = 0; batch < BATCHES_PER_WINDOW; batch++) {
            long[] triples = random.longs(3L * LINKS_PER_BATCH, 0, ACCOUNTS).toArray();
            for (int time = 2; time < triples.length; time += 3) {
                triples[time] = window * WINDOW_MILLIS;
            }
            var _ = client.send(Batch.ofIntegers(window + "-" + batch, triples));
            if (window > 0) {
                var _ = client.latest().lookup(List.of(Long.toString(triples[0]), Long.toString(triples[1])));
            }
        }
        client.advanceWatermark((window + 1) * WINDOW_MILLIS);
        var _ = client.window(window, Duration.ofMinutes(1)).lookup(List.of("1", "2"));
        var _ = client.latest().account("3");
        var _ = client.status();
    }
}
