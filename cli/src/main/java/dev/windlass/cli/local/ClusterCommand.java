package dev.windlass.cli.local;

import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.NodeListFile;
import dev.windlass.cluster.disk.OwnerOnly;
import dev.windlass.server.Addresses;
import dev.windlass.server.node.MemoryOption;
import dev.windlass.server.node.PendingOptions;
import dev.windlass.server.node.PidFile;
import dev.windlass.server.node.RespOption;
import dev.windlass.server.node.Settings;
import dev.windlass.server.node.SettingsCopy;
import dev.windlass.server.node.SettingsOptions;
import dev.windlass.server.node.StandbysOption;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a cluster on this machine until it is told to stop. */
@Command(
        name = "cluster",
        description = {
            "Run a cluster on this machine, with one process for each node.",
            "Run again on the same DIR, it resumes that cluster, and options that are left out keep their values, apart from --memory, --standbys and --resp."
        },
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli fills in the required option.
public final class ClusterCommand implements Callable<Integer> {
    /** Five nodes are all voters, and enough to keep working through any one failure. */
    private static final int DEFAULT_NODES = 5;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Holds the nodes' data and logs.")
    private Path data;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to begin with. Default: 5.")
    private @Nullable Integer nodes;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Node I takes 10 ports from P + 10 I, and serves HTTP on the first. Default: 7400.")
    private @Nullable Integer port;

    /**
     * Lets a test lose a whole zone. It is off because the nodes of one machine fail together anyway. Turn it on to
     * rehearse that loss. See journal/decisions/cluster/losing-a-zone.md.
     */
    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Puts node I in zone I mod N, to rehearse the loss of one. Default: 0, for none.")
    private @Nullable Integer zones;

    /**
     * Tries TLS, tokens and the audit log on one machine. It is off because only this machine reaches a local cluster,
     * and loading took about 40% longer with TLS at full size. Turn it on if others use the machine, or to rehearse a
     * secured cluster. See journal/decisions/security/tls-between-nodes.md, and journal/decisions/project/figures-of-earlier-builds.md for the figure.
     */
    @Option(names = "--secure", description = "Uses TLS and tokens, from now on. They are made in DIR/credentials.")
    private boolean secure;

    @Mixin
    private MemoryOption memory = new MemoryOption();

    @Mixin
    private StandbysOption standbys = new StandbysOption();

    @Mixin
    private RespOption resp = new RespOption();

    @Mixin
    private SettingsOptions options = new SettingsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OwnerOnly.applyToProcess();
        ClusterDirectory directory = new ClusterDirectory(data);
        DurableFiles.createDirectories(directory.root());
        try (PidFile _ = PidFile.claim(directory.supervisorPidFile(), "The cluster in " + directory.root())) {
            Optional<Settings> lastRun = directory.readSettings();
            List<SettingsCopy> copies = lastRun.isEmpty() ? List.of() : copiesOfNodes(directory, lastRun.get());
            PendingOptions earlier = lastRun.isEmpty() ? PendingOptions.NONE : directory.readPendingOptions();
            // A restore, or nodes that were restarted by hand, may have changed the settings since the last run began.
            Optional<Settings> stored = lastRun.map(last -> SettingsCopy.latest(last, earlier, copies));
            Optional<NodeList> agreed = new NodeListFile(directory.root()).read();
            NodeJvm jvm = new NodeJvm(
                    memory.bytes(),
                    Stream.concat(standbys.arguments().stream(), resp.arguments().stream())
                            .toList());
            Settings settings = CommandFailure.onBadInput(() -> settings(stored, agreed, jvm));
            // Load the job before the settings are stored, so that a mistake in its name does not become the cluster's
            // setting.
            settings.job().load();
            int firstPort = port != null ? port : directory.readFirstPort().orElse(Addresses.DEFAULT_PORT);
            if (agreed.isPresent() && firstPort != directory.readFirstPort().orElse(firstPort)) {
                throw new CommandFailure("This cluster's nodes have been changed, and since then it keeps its ports");
            }
            if (zones != null && zones < 0) {
                throw new CommandFailure("--zones cannot be negative");
            }
            LocalCluster cluster = new LocalCluster(
                    directory,
                    settings,
                    firstPort,
                    secure || Files.exists(directory.credentials().root()),
                    jvm);
            cluster.setZones(zones != null ? zones : directory.readZones());
            PendingOptions pending = earlier.plus(options.named(), stored.orElse(settings), settings, copies);
            cluster.setNamedOptions(pending.options());
            cluster.setAwaitsRestore(options.awaitsRestore());
            cluster.stopAtExit(() -> {});
            cluster.start();
            for (SettingsCopy copy : copies) {
                copy.noteNewRun();
            }
            // Written only after the settings are stored, or the last run's values would win over newer ones.
            directory.writePendingOptions(pending);
            System.err.printf(
                    "windlass: %s %d node(s), listed in %s. Ctrl-C stops them.%n",
                    stored.isPresent() ? "resuming" : "starting", cluster.urls().size(), directory.listing());
            if (awaitReady(cluster, directory, stored, earlier)) {
                directory.writePendingOptions(PendingOptions.NONE);
                System.out.println("Ready at " + cluster.urls().getFirst());
            }
            cluster.supervise();
        }
        return 0;
    }

    private static List<SettingsCopy> copiesOfNodes(ClusterDirectory directory, Settings lastRun) throws IOException {
        NodeList first = LoopbackPorts.firstList(lastRun.nodes(), Addresses.DEFAULT_PORT);
        NodeList latest = new NodeListFile(directory.root()).read().orElse(first);
        if (latest.version() > 0) {
            first = LoopbackPorts.firstList(
                    lastRun.nodes(), directory.readFirstPort().orElse(Addresses.DEFAULT_PORT));
        }
        return new LocalNodes(directory, first, latest)
                .members().stream()
                        .map(node -> new SettingsCopy(directory.data(node.name())))
                        .toList();
    }

    /**
     * Waits for the nodes to start, and returns whether they did. Settings that the nodes have refused must not be
     * the ones with which the next run resumes.
     */
    private static boolean awaitReady(
            LocalCluster cluster, ClusterDirectory directory, Optional<Settings> before, PendingOptions earlier)
            throws IOException, InterruptedException {
        try {
            return cluster.awaitReady();
        } catch (CommandFailure e) {
            directory.writePendingOptions(earlier);
            if (before.isPresent()) {
                directory.writeSettings(before.get());
            }
            throw e;
        }
    }

    private Settings settings(Optional<Settings> stored, Optional<NodeList> agreed, NodeJvm jvm) {
        Optional<Integer> otherSize = Optional.ofNullable(nodes)
                .filter(size -> agreed.isEmpty() || agreed.get().lineup().count() != size);
        int newSize = Objects.requireNonNullElse(nodes, DEFAULT_NODES);
        return stored.map(old -> options.forResuming(old, otherSize.orElse(old.nodes())))
                .orElseGet(() -> options.forNewCluster(newSize, newSize > 0 ? jvm.loopCores(newSize) : 1));
    }
}
