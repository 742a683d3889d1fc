package dev.windlass.cli.local;

import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Window;
import dev.windlass.client.WindowReader;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.server.Addresses;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.node.Settings;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows a small cluster at work on generated traffic, and leaves nothing behind. */
@Command(
        name = "demo",
        description = "Run a small cluster on generated payments traffic, and print a line for each window.",
        sortOptions = false)
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final Duration WINDOW = Duration.ofSeconds(2);
    private static final Duration MAX_LAG = Duration.ofMinutes(1);
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(200);
    private static final Duration HISTORY = Duration.ofHours(1);
    private static final int PORT_RANGES_TO_TRY = 100;

    @Option(
            names = "--windows",
            paramLabel = "N",
            description = "Ends after this many windows of 2s. Default: runs until it is stopped.")
    private int windows = Integer.MAX_VALUE;

    @Option(names = "--seed", paramLabel = "N", description = "Chooses the traffic. Default: 1.")
    private long seed = 1;

    @Option(names = "--port", paramLabel = "P", description = "The first of 30 ports. Default: free ones from 7400.")
    private @Nullable Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (windows < 1) {
            throw new CommandFailure("--windows must be at least 1");
        }
        ClusterDirectory directory = new ClusterDirectory(Files.createTempDirectory("windlass-demo-"));
        // The demo's only sender is a named writer, so the cluster need not wait for retries.
        Settings settings = Settings.of(NODES, WINDOW, Duration.ZERO, jobWithCaps())
                .waitingForRetries(Duration.ZERO)
                .keeping(HISTORY.dividedBy(WINDOW));
        LocalCluster cluster = new LocalCluster(
                directory, settings, port != null ? port : freePorts(), /* secure= */ false, new NodeJvm());
        cluster.stopAtExit(() -> DurableFiles.deleteTree(directory.root()));
        System.err.println("windlass: starting " + NODES + " nodes in " + directory.root());
        cluster.start();
        if (!cluster.awaitReady()) {
            throw new CommandFailure("The cluster did not start");
        }
        URI url = cluster.urls().getFirst();
        System.out.printf("The console is at %s/%n", url);
        System.err.printf(
                "windlass: search it for %s, whose ring of mules grows, and see the proxy %s under Hubs, which a cap keeps from joining strangers. Ctrl-C ends the demo.%n",
                DemoTraffic.COLLECTOR, DemoTraffic.PROXY);

        long firstWindow = System.currentTimeMillis() / WINDOW.toMillis() + 1;
        long end = (firstWindow + windows) * WINDOW.toMillis();
        try (WindlassClient client = new WindlassClient(cluster.urls(), ClientOptions.defaults())) {
            Thread sender = Thread.ofPlatform().daemon().start(() -> sendUntil(client, end));
            for (long window = firstWindow; window < firstWindow + windows; window++) {
                print(client.window(window, MAX_LAG));
            }
            sender.join();
        } catch (WindlassException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private static JobSpec jobWithCaps() {
        JobSpec usual = JobSpec.usual();
        return new JobSpec(usual.name(), usual.jar(), new TreeMap<>(Map.of(BindingRules.CAPS, DemoTraffic.CAPS)));
    }

    private void sendUntil(WindlassClient client, long end) {
        DemoTraffic traffic = new DemoTraffic(seed);
        try {
            for (long now = System.currentTimeMillis(); now < end; now = System.currentTimeMillis()) {
                client.send(Batch.of("demo-" + now, traffic.nextBatch(now)));
                Thread.sleep(BATCH_INTERVAL);
            }
        } catch (WindlassException | InterruptedException e) {
            System.err.println("windlass: the traffic has stopped: " + e.getMessage());
        }
    }

    private static void print(WindowReader reader) {
        Window window = reader.summary();
        long lagMillis = System.currentTimeMillis() - window.end();
        long largest = reader.top(WindowReader.Order.SIZE, 1, null).stream()
                .mapToLong(WindowReader.Component::size)
                .sum();
        long mules = reader.account(DemoTraffic.COLLECTOR)
                .map(WindowReader.Account::size)
                .orElse(0L);
        System.out.printf(
                "window %d: %,d links, %,d accounts in %,d components (largest %,d, mule ring %,d), %d supersteps, lag %d ms%n",
                window.window(),
                window.links(),
                window.accounts(),
                window.components(),
                largest,
                mules,
                window.supersteps(),
                lagMillis);
    }

    private static int freePorts() {
        IntStream candidates = IntStream.range(0, PORT_RANGES_TO_TRY)
                .map(range -> Addresses.DEFAULT_PORT + range * NODES * Port.PER_NODE);
        return LoopbackPorts.findFree(NODES, candidates)
                .orElseThrow(() -> new CommandFailure("No free ports were found: name some with --port"));
    }
}
