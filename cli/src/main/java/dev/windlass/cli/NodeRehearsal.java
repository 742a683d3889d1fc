package dev.windlass.cli;

import dev.windlass.cli.local.LoopbackPorts;
import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs a cluster of one node in this process, on loopback, and has it publish a few windows. The launcher has the JVM record which
 * classes that takes and which methods are hot, for the nodes' ahead-of-time cache. It also deletes the temporary
 * directory, which the node uses to the end.
 */
public final class NodeRehearsal {
    private static final int WINDOWS = 4;
    private static final int LINKS_PER_WINDOW = 50_000;
    private static final int ACCOUNTS = 400_000;
    private static final long WINDOW_MILLIS = 60_000;

    private NodeRehearsal() {}

    public static void main(String[] arguments) throws IOException {
        Path data = Files.createTempDirectory("windlass-rehearsal-");
        String address = "127.0.0.1:" + LoopbackPorts.anyFree(1);
        // The command returns only if the node cannot start.
        Thread.ofPlatform()
                .daemon()
                .start(() -> System.exit(Main.execute(
                        "node", "--id=0", "--nodes=" + address, "--data=" + data, "--clock=manual", "--memory=640m")));
        try (WindlassClient client = new WindlassClient(URI.create("http://" + address))) {
            SplittableRandom random = new SplittableRandom(1);
            for (int window = 0; window < WINDOWS; window++) {
                publish(client, window, random);
            }
        } catch (RuntimeException e) {
            System.err.println("The rehearsal has failed: " + e);
            System.exit(1);
        }
        System.exit(0);
    }

    private static void publish(WindlassClient client, int window, SplittableRandom random) {
        long[] triples = random.longs(3L * LINKS_PER_WINDOW, 0, ACCOUNTS).toArray();
        for (int time = 2; time < triples.length; time += 3) {
            triples[time] = window * WINDOW_MILLIS;
        }
        var _ = client.send(Batch.ofIntegers("window-" + window, triples));
        client.advanceWatermark((window + 1) * WINDOW_MILLIS);
        var _ = client.window(window, Duration.ofMinutes(1)).lookup(List.of("1", "2"));
        var _ = client.latest().account("3");
        var _ = client.status();
    }
}
