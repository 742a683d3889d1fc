package dev.windlass.cli.local;

import dev.windlass.cli.local.ClusterDirectory.NodeEntry;
import dev.windlass.cli.local.LocalNodes.Node;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Login;
import dev.windlass.client.WindlassClient;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.server.node.PidFile;
import dev.windlass.server.node.Settings;
import dev.windlass.server.node.SettingsOptions;
import dev.windlass.server.security.Credentials;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The processes of a cluster on loopback. It starts each node once, and restarts one only if that node asks for it. */
final class LocalCluster {
    @FunctionalInterface
    interface LastStep {
        void run() throws IOException;
    }

    private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(250);
    private static final Duration READY_POLL = Duration.ofMillis(100);

    private final ClusterDirectory directory;
    private final Settings settings;
    private final boolean secure;
    private final NodeJvm jvm;
    private final Map<Node, NodeProcess> started = new HashMap<>();
    private final RareLog complaints = new RareLog(LoggerFactory.getLogger(LocalCluster.class));
    private final CompletableFuture<Void> startIsOver = new CompletableFuture<>();
    private List<Node> listed = List.of();
    private int zones;
    private Set<String> namedOptions = Set.of();
    private boolean awaitsRestore;
    private volatile LocalNodes nodes;
    private volatile boolean stopped;

    LocalCluster(ClusterDirectory directory, Settings settings, int firstPort, boolean secure, NodeJvm jvm) {
        this.directory = directory;
        this.settings = settings;
        this.secure = secure;
        this.jvm = jvm;
        NodeList first = CommandFailure.onBadInput(() -> LoopbackPorts.firstList(settings.nodes(), firstPort));
        this.nodes = new LocalNodes(directory, first, first);
    }

    /** Puts node I in zone I mod {@code count}, or in none if that is 0. Call it before {@link #start}. */
    synchronized void setZones(int count) {
        zones = count;
    }

    /** Sets options that are passed to the nodes even if they have their default values. Call it before {@link #start}. */
    synchronized void setNamedOptions(Set<String> named) {
        namedOptions = named;
    }

    /** Makes a new cluster refuse writes until a backup has been restored into it. Call it before {@link #start}. */
    synchronized void setAwaitsRestore(boolean awaits) {
        awaitsRestore = awaits;
    }

    List<URI> urls() {
        return nodes.members().stream().map(node -> node.address().url(secure)).toList();
    }

    /** Starts the nodes and lists them in {@code cluster.json}. The caller holds the supervisor's pid file. */
    synchronized void start() throws IOException {
        if (stopped) {
            return;
        }
        // First kill any nodes that an earlier supervisor left running when it was killed.
        killNodes();
        Files.deleteIfExists(directory.listing());
        nodes = nodes.refreshed();
        var _ = CommandFailure.onBadInput(
                () -> jvm.checkedBudget(nodes.membersAndNewcomers().size()));
        int firstPort = nodes.first().addressOf(0).basePort();
        Optional<String> busy = LoopbackPorts.findBusy(
                nodes.members().stream().map(Node::address).toList());
        if (busy.isPresent()) {
            throw new CommandFailure("Cannot listen on %s. The nodes take ports %d to %d: choose others with --port."
                    .formatted(busy.get(), firstPort, firstPort + settings.nodes() * Port.PER_NODE - 1));
        }
        DurableFiles.createDirectories(directory.log("any").resolveSibling(""));
        directory.writeSettings(settings);
        directory.writeFirstPort(firstPort);
        directory.writeZones(zones);
        if (secure) {
            // This command and its clients read the tokens from their files.
            directory
                    .credentials()
                    .issue(
                            List.of(nodes.host()),
                            List.of(),
                            Duration.ofDays(Credentials.DEFAULT_DAYS),
                            directory.credentials().rolesWithoutFile());
        }
        startMissingNodes();
        writeListing();
    }

    /** Starts and stops node processes as nodes are added to the cluster or leave it, until this JVM ends. */
    void supervise() throws InterruptedException {
        while (true) {
            followChanges();
            Thread.sleep(SUPERVISION_INTERVAL);
        }
    }

    /**
     * Waits until all nodes are up and take links, and returns true, or until one has died, and returns false.
     *
     * @throws CommandFailure if a node gives up before it has been up, since the others might wait for it for ever
     */
    boolean awaitReady() throws IOException, InterruptedException {
        ClientOptions options =
                ClientOptions.defaults().withPatience(READY_POLL).withLogin(Login.toLocalCluster(directory.root()));
        try (WindlassClient client = new WindlassClient(urls(), options)) {
            Readiness readiness = new Readiness(client);
            boolean ready = readiness.check();
            while (!ready && !hasLostNode(readiness)) {
                Thread.sleep(READY_POLL);
                ready = readiness.check();
            }
            startIsOver.complete(null);
            return ready;
        }
    }

    /** Ends all nodes when this JVM ends, also those that another tool has restarted, and then runs a last step. */
    void stopAtExit(LastStep lastStep) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                stop();
                lastStep.run();
            } catch (IOException e) {
                System.err.println("windlass: could not clean up: " + e);
            }
        }));
    }

    void stop() throws IOException {
        stopped = true;
        killNodes();
    }

    /** Tells whether the process that was started for a node is still running. */
    boolean isAlive(int node) {
        return isAlive(nodes.members().get(node));
    }

    private synchronized boolean isAlive(Node node) {
        return started.containsKey(node) && started.get(node).process().isAlive();
    }

    private synchronized boolean hasLostNode(Readiness readiness) {
        // List the ended nodes before reading the cluster's changes. A node that has left ends only once the list
        // without it is stored, so it is then not taken for a failed member.
        List<Node> ended =
                nodes.members().stream().filter(node -> !isAlive(node)).toList();
        followChanges();
        List<Node> lost = nodes.members().stream()
                .filter(node -> ended.contains(node) && !isAlive(node))
                .toList();
        for (Node node : lost) {
            NodeProcess process = started.get(node);
            if (process != null && process.hasGivenUp() && !readiness.hasBeenUp(node.id())) {
                throw new CommandFailure("The cluster did not start: node " + node.id() + " " + process.describeEnd());
            }
        }
        return !lost.isEmpty();
    }

    private synchronized void followChanges() {
        if (stopped) {
            return;
        }
        try {
            LocalNodes next = nodes.refreshed();
            if (next.latest().version() > nodes.latest().version()) {
                clearNewcomers(next);
                nodes = next;
                started.keySet().retainAll(next.membersAndNewcomers());
            }
            started.values().removeIf(NodeProcess::hasAskedForRestart);
            if (startMissingNodes() || !nodes.members().equals(listed)) {
                writeListing();
            }
        } catch (IOException e) {
            complaints.warn("Could not follow a change of the nodes: " + e);
        }
    }

    /**
     * Kills a node that was to join, and deletes its data, if its joining was cancelled: it would wait for ever. It
     * does the same for a newly announced node, whose name may have been in use before. A member that leaves ends
     * by itself.
     */
    private void clearNewcomers(LocalNodes next) throws IOException {
        List<Node> before = nodes.membersAndNewcomers();
        List<Node> after = next.membersAndNewcomers();
        for (Node node : Stream.concat(before.stream(), after.stream()).toList()) {
            boolean isMember = nodes.members().contains(node) || next.members().contains(node);
            if (!isMember && before.contains(node) != after.contains(node)) {
                Optional.ofNullable(started.get(node)).ifPresent(NodeProcess::kill);
                PidFile.killOwner(directory.pidFile(node.name()));
                DurableFiles.deleteTree(directory.data(node.name()));
            }
        }
    }

    /** Starts the nodes that have not been started yet, and tells whether there were any. */
    private boolean startMissingNodes() throws IOException {
        List<Node> missing = nodes.membersAndNewcomers().stream()
                .filter(node -> !started.containsKey(node))
                .toList();
        for (Node node : missing) {
            NodeProcess process = NodeProcess.start(command(node), directory.log(node.name()));
            started.put(node, process);
            // Report a node's exit only once the cluster's start is over, so that a failed start names one node's
            // reason and not the same for every node.
            var _ = process.end().runAfterBoth(startIsOver, () -> reportEnd(node, process));
        }
        return !missing.isEmpty();
    }

    private void writeListing() throws IOException {
        List<NodeEntry> entries = new ArrayList<>();
        for (Node node : nodes.members()) {
            NodeProcess last = Objects.requireNonNull(started.get(node));
            // If our process has ended, take the id from the pid file, since another tool may have started the node
            // again.
            long pid = last.process().isAlive()
                    ? last.process().pid()
                    : PidFile.lastOwner(directory.pidFile(node.name()))
                            .orElse(last.process().pid());
            entries.add(new NodeEntry(
                    node.id(),
                    pid,
                    node.address().url(secure).toString(),
                    directory.data(node.name()).toString(),
                    directory.log(node.name()).toString(),
                    last.command()));
        }
        directory.writeListing(entries);
        listed = nodes.members();
    }

    private void reportEnd(Node node, NodeProcess process) {
        if (!stopped) {
            System.err.println("windlass: node " + node.id() + " " + process.describeEnd());
        }
    }

    private List<String> command(Node node) {
        String list = NodeAddress.join(nodes.startingList(node), Port.HTTP);
        List<String> command =
                new ArrayList<>(jvm.command(nodes.membersAndNewcomers().size()));
        command.addAll(List.of("--id", Integer.toString(node.id()), "--nodes", list));
        command.addAll(List.of("--data", directory.data(node.name()).toString()));
        command.addAll(List.of("--log", directory.log(node.name()).toString()));
        command.addAll(List.of("--pid-file", directory.pidFile(node.name()).toString()));
        if (secure) {
            command.addAll(List.of(
                    "--credentials",
                    directory.credentials().folderOf(nodes.host()).toString()));
        }
        if (zones > 0) {
            command.addAll(List.of("--zone", "zone-" + node.id() % zones));
        }
        if (awaitsRestore) {
            command.add(SettingsOptions.AWAIT_RESTORE);
        }
        command.addAll(settings.arguments(namedOptions));
        return command;
    }

    /** Kills all nodes with SIGKILL, which also ends a paused process. A node has nothing to save first. */
    private synchronized void killNodes() throws IOException {
        started.values().forEach(node -> node.process().destroyForcibly());
        started.values().forEach(node -> node.end().join());
        for (Path pidFile : directory.nodePidFiles()) {
            PidFile.killOwner(pidFile);
        }
    }
}
