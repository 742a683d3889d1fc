package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.near.NearBenchmark;
import dev.windlass.bench.run.Target;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code windlass bench near}. */
@Command(
        name = "near",
        description =
                "Times near and near-each on synthetic payments, while more arrive. A running cluster must be new,"
                        + " with --clock manual and --window 1s.")
public final class NearCommand extends TargetCommand {
    @Mixin
    NewClusterOptions newCluster = new NewClusterOptions(3);

    @Option(
            names = "--customers",
            paramLabel = "N",
            description = "Each has 3.5 past payments on average, of five links.")
    int customers = 1_000_000;

    @Option(names = "--links", paramLabel = "N", description = "Links a second beside the searches.")
    int links = 50_000;

    @Option(
            names = "--rates",
            paramLabel = "N",
            split = ",",
            defaultValue = "2000",
            description = "Calls of near a second, in one step after another.")
    List<Integer> rates = List.of();

    @Option(names = "--queries", paramLabel = "N", description = "Queries in each call of near-each.")
    int queries = 5_000;

    @Option(names = "--hops", paramLabel = "N", description = "As for near.")
    int hops = 4;

    @Option(
            names = "--kinds",
            paramLabel = "K",
            split = ",",
            defaultValue = "card,device,email",
            description = "Those to follow. There are also ip and merchant.")
    List<String> kinds = List.of();

    @Option(names = "--max-degree", paramLabel = "N", description = "As for near.")
    int maxDegree = 10;

    @Option(names = "--limit", paramLabel = "N", description = "As for near.")
    int limit = 1_000;

    @Option(names = "--warm-up", paramLabel = "DURATION", defaultValue = "80s", description = "Before the first step.")
    Duration warmUp = Duration.ZERO;

    @Option(names = "--step", paramLabel = "DURATION", defaultValue = "30s", description = "The length of each.")
    Duration step = Duration.ZERO;

    @Option(names = "--stacks", paramLabel = "DIR", description = "Keeps samples of the nodes' stacks in each step.")
    @Nullable
    Path stacks;

    @Override
    void checkOptions() {
        require(
                customers >= 1_000 && links > 0 && queries > 0 && rates.stream().allMatch(rate -> rate > 0),
                "--customers must be at least 1000, and --links, --queries and --rates above 0");
        require(
                Set.of("card", "device", "email", "ip", "merchant").containsAll(kinds),
                "--kinds takes card, device, email, ip and merchant");
    }

    @Override
    LocalCluster startCluster() throws IOException, InterruptedException {
        return newCluster.start(Duration.ofSeconds(1), "--clock=manual", "--grace=0s", "--max-retry-wait=0s");
    }

    @Override
    void executeOn(Target target, ClusterClient cluster, PrintWriter out, PrintWriter progress)
            throws IOException, InterruptedException {
        var search = new NearBenchmark.Search(hops, kinds.stream().distinct().toList(), maxDegree, limit);
        var steps = new NearBenchmark.Steps(warmUp, step, rates, queries, stacks);
        new NearBenchmark(target, cluster, customers, links, search, steps, progress)
                .run(inFlight)
                .forEach(out::println);
    }
}
