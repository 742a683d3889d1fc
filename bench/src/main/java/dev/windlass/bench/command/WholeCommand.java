package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.fault.Drumbeat;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.load.Spelling;
import dev.windlass.bench.run.CostMeter;
import dev.windlass.bench.run.LookupsBenchmark;
import dev.windlass.bench.run.Target;
import dev.windlass.bench.whole.Graph;
import dev.windlass.bench.whole.Load;
import dev.windlass.bench.whole.Logins;
import dev.windlass.bench.whole.Phase;
import dev.windlass.bench.whole.Preloader;
import dev.windlass.bench.whole.Schedule;
import dev.windlass.bench.whole.WholeBenchmark;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.harness.LocalCluster;
import dev.windlass.traffic.Giant;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code windlass bench whole}. Its default rates are the target's, in proportion to six nodes. */
@Command(
        name = "whole",
        description = "Sends links, scores payments, tags and retracts while nodes fail, and checks every answer.")
public final class WholeCommand extends TargetCommand {
    private static final int WINDOWS_TO_GET_READY = 3;
    private static final int LEAST_GIANT = 100;

    @Mixin
    NewClusterOptions newCluster = new NewClusterOptions(6);

    @Option(names = "--accounts", paramLabel = "N", description = "Accounts to load first, with 1.5 links each.")
    long accounts = 10_000_000;

    @Option(names = "--preload-links", paramLabel = "N", description = "Links in a window of the preload.")
    int preloadLinks = 2_400_000;

    @Option(names = "--hub", paramLabel = "N", description = "Neighbours of the junk hub.")
    long hubLinks = 90_000;

    @Option(names = "--links", paramLabel = "N", description = "Links a second, of which a tenth are new.")
    int links = 30_000;

    @Option(
            names = "--logins",
            paramLabel = "N",
            description = "Further links a second, with kinds, caps and expiry. They need text ids and a new cluster.")
    int logins;

    @Option(names = "--lookups", paramLabel = "N", description = "Lookups of four accounts a second.")
    int lookups = 7_500;

    @Option(names = "--removals", paramLabel = "N", description = "Links that are retracted each second.")
    int removals = 1_000;

    @Option(
            names = "--giant",
            paramLabel = "SHAPE",
            description =
                    "Also loads a giant, and draws the removals from all of its links: random, thin, cycle, bridge, hub, power or grid. Without it they cut off only small pieces.")
    Giant.@Nullable Kind giant;

    @Option(names = "--giant-accounts", paramLabel = "N", description = "Accounts of that giant.")
    int giantAccounts = 5_000_000;

    @Option(names = "--batch", paramLabel = "N", description = "Links in a live request.")
    int batch = 500;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "The most connections that this process opens for lookups. By default there is one for each lookup of half a second.")
    @Nullable
    Integer connections;

    @Option(
            names = "--pipelines",
            paramLabel = "N",
            description = "Looks up by the Redis protocol, from so many clients in this process, and also times PING.")
    int pipelines;

    @Option(names = "--ids", description = "integer, text (20 bytes), uuid (36) or sha256 (64).")
    Spelling spelling = Spelling.INTEGER;

    @Option(names = "--seed", description = "Chooses the ids and the merchants.")
    long seed = 1;

    @Option(names = "--window", paramLabel = "DURATION", defaultValue = "1s", description = "The window length.")
    Duration window = Duration.ZERO;

    @Option(names = "--warm-up", paramLabel = "N", description = "Windows before the first phase.")
    int warmUp = 30;

    @Option(names = "--windows", paramLabel = "N", description = "Windows in each phase.")
    int windows = 60;

    @Option(
            names = "--phases",
            paramLabel = "PHASE",
            split = ",",
            defaultValue = "calm,burst,hub,pause,kill,zone",
            description =
                    "Any of the default ones, in any order. calm@0.5 has half of the links and lookups, and calm@0.5:2 twice the lookups.")
    List<Phase> phases = new ArrayList<>();

    @Option(
            names = "--fault-every",
            paramLabel = "DURATION",
            defaultValue = "30s",
            description = "How often a phase with faults strikes.")
    Duration every = Duration.ZERO;

    @Option(
            names = "--fault-length",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "How long the victims stay away.")
    Duration length = Duration.ZERO;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            defaultValue = "0/1",
            description = "This process's part of the load.")
    Share share = Share.ALL;

    @Option(names = "--preload-only", description = "Ends after the preload, which leaves the cluster live.")
    boolean preloadOnly;

    @Option(
            names = "--start",
            paramLabel = "MS",
            description = "Skips the preload, and starts at this time, in ms since 1970.")
    @Nullable
    Long startMs;

    @Option(
            names = "--stacks",
            paramLabel = "FILE",
            description = "Profiles local nodes in the first phase, and keeps the samples here.")
    @Nullable
    Path stacksFile;

    private @Nullable LocalCluster ownCluster;
    private @Nullable Schedule planned;

    @Override
    void checkOptions() {
        require(
                window.isPositive()
                        && windows > 0
                        && batch > 0
                        && lookups > 0
                        && (connections == null || connections > 0),
                "--window, --windows, --batch, --lookups and --connections must be above 0");
        require(
                warmUp >= 0 && removals >= 0 && hubLinks >= 0 && pipelines >= 0,
                "--warm-up, --removals, --hub and --pipelines must not be negative");
        require(
                share.of() == 1 || preloadOnly || startMs != null,
                "the processes of a shared run need --preload-only, and then one --start");
        require(
                logins == 0 || (logins > 0 && spelling != Spelling.INTEGER),
                "--logins must be above 0, and needs --ids");
        Drumbeat.checkPace(every, length);
        require(giantAccounts >= LEAST_GIANT, "--giant-accounts must be at least " + LEAST_GIANT);
        planned = schedule();
    }

    @Override
    LocalCluster startCluster() throws IOException, InterruptedException {
        require(share.of() == 1 && startMs == null, "--share and --start need --url or --cluster");
        List<String> settings = new ArrayList<>(List.of("--clock=manual", "--grace=0s", "--max-retry-wait=0s"));
        settings.add("--zones=" + Math.min(LocalCluster.ZONES, newCluster.nodes));
        if (logins > 0) {
            settings.addAll(logins().settings());
        }
        ownCluster = newCluster.start(window, settings.toArray(String[]::new));
        return ownCluster;
    }

    @Override
    void executeOn(Target target, ClusterClient cluster, PrintWriter out, PrintWriter progress)
            throws IOException, InterruptedException {
        require(logins == 0 || ownCluster != null, "--logins needs a new cluster");
        Schedule schedule = Objects.requireNonNull(planned);
        if (startMs == null) {
            ClientOptions options = ClientOptions.defaults().withLogin(target.login());
            try (WindlassClient client = new WindlassClient(target.urls(), options.withAutomaticHolds(false))) {
                new Preloader(client, cluster, schedule, share).run(inFlight, progress);
            }
        }
        if (preloadOnly) {
            return;
        }
        long fromMs = startMs == null ? System.currentTimeMillis() + WINDOWS_TO_GET_READY * window.toMillis() : startMs;
        new WholeBenchmark(target, cluster, schedule, share, fromMs)
                .run(
                        ownCluster == null ? null : new Drumbeat(ownCluster, every, length),
                        // Measure the cost only if no node will be struck, since a node that is killed takes its
                        // counters with it.
                        target.pids().isEmpty()
                                        || (stacksFile == null
                                                && phases.getFirst().fault() != Drumbeat.Kind.NONE)
                                ? null
                                : new CostMeter(target, stacksFile, out),
                        new LookupsBenchmark.Clients(
                                Objects.requireNonNullElse(
                                        connections,
                                        Math.max(WholeBenchmark.FIRST_CONNECTIONS, lookups / share.of() / 2)),
                                pipelines),
                        out,
                        progress);
    }

    /** Returns the extra login traffic. Its links expire after half of a phase. */
    private Logins logins() {
        return Logins.of(logins * window.toMillis() / 1000, Math.ceilDiv(windows, 2) * window.toMillis());
    }

    private Schedule schedule() {
        return new Schedule(new Load(
                new Graph(seed, spelling),
                accounts,
                preloadLinks,
                hubLinks,
                giant,
                giantAccounts,
                links,
                logins(),
                lookups,
                removals,
                batch,
                window.toMillis(),
                warmUp,
                windows,
                phases));
    }
}
