package dev.windlass.server.local;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.Login;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.local.ClusterDirectory.NodeEntry;
import dev.windlass.server.node.PidFile;
import dev.windlass.server.node.Settings;
import dev.windlass.server.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The processes of a cluster on loopback. It starts each once, and restarts none. */
final class LocalCluster {
    @FunctionalInterface
    interface LastStep {
        void run() throws IOException;
    }

    private static final Duration READY_POLL = Duration.ofMillis(100);

    /** A process with a lower status has ended by its own choice, and has logged why. */
    private static final int FIRST_SIGNAL_STATUS = 128;

    private final ClusterDirectory directory;
    private final Settings settings;
    private final List<NodeAddress> addresses;
    private final boolean secure;
    private final List<Process> started = new ArrayList<>();
    private volatile boolean stopped;

    LocalCluster(ClusterDirectory directory, Settings settings, int firstPort, boolean secure) {
        this.directory = directory;
        this.settings = settings;
        this.secure = secure;
        this.addresses = CommandFailure.onBadInput(() -> addresses(settings.nodes(), firstPort));
    }

    /** Returns a port that a cluster would need and cannot have, with the reason. */
    static Optional<String> findBusyPort(int nodes, int firstPort) {
        for (NodeAddress node : addresses(nodes, firstPort)) {
            for (Port port : Port.values()) {
                try (ServerSocket probe = new ServerSocket()) {
                    probe.bind(new InetSocketAddress(node.host(), node.port(port)));
                } catch (IOException e) {
                    return Optional.of(node.hostAndPort(port) + ": " + e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    List<URI> urls() {
        return addresses.stream().map(node -> node.url(secure)).toList();
    }

    /** Starts the nodes and lists them in {@code cluster.json}. The caller holds the supervisor's pid file. */
    synchronized void start() throws IOException {
        if (stopped) {
            return;
        }
        // A supervisor that was killed has left its nodes behind.
        killNodes();
        Files.deleteIfExists(directory.listing());
        int firstPort = addresses.getFirst().basePort();
        Optional<String> busy = findBusyPort(settings.nodes(), firstPort);
        if (busy.isPresent()) {
            throw new CommandFailure("Cannot listen on %s. The nodes take ports %d to %d: choose others with --port."
                    .formatted(busy.get(), firstPort, firstPort + settings.nodes() * Port.PER_NODE - 1));
        }
        DurableFiles.createDirectories(directory.log(0).resolveSibling(""));
        directory.writeSettings(settings);
        directory.writeFirstPort(firstPort);
        if (secure) {
            directory.credentials().issue(List.of(host()), List.of(), Duration.ofDays(Credentials.DEFAULT_DAYS));
        }
        List<NodeEntry> entries = new ArrayList<>();
        for (int id = 0; id < settings.nodes(); id++) {
            entries.add(startNode(id));
        }
        directory.writeListing(entries);
    }

    /** Waits until all nodes are up and take links, and returns true, or until one has ended, and returns false. */
    boolean awaitReady() throws IOException, InterruptedException {
        ClientOptions options =
                ClientOptions.defaults().withPatience(READY_POLL).withLogin(Login.toLocalCluster(directory.root()));
        try (WindlassClient client = new WindlassClient(urls(), options)) {
            while (!isReady(client)) {
                if (!started.stream().allMatch(Process::isAlive)) {
                    return false;
                }
                Thread.sleep(READY_POLL);
            }
            return true;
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
    synchronized boolean isAlive(int node) {
        return started.get(node).isAlive();
    }

    private static boolean isReady(WindlassClient client) {
        try {
            Status status = client.status();
            return (status.ready() || client.backups().isRestoring())
                    && status.nodes().stream().allMatch(node -> "up".equals(node.state()));
        } catch (WindlassException e) {
            if (e.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw new CommandFailure("credentials/admin.token has been revoked. Delete it to get a new one.", e);
            }
            return false;
        }
    }

    private NodeEntry startNode(int id) throws IOException {
        List<String> command = command(id);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(directory.log(id).toFile()))
                .start();
        started.add(process);
        var _ = process.onExit().thenRun(() -> reportEnd(id, process.exitValue()));
        return new NodeEntry(
                id,
                process.pid(),
                urls().get(id).toString(),
                directory.data(id).toString(),
                directory.log(id).toString(),
                command);
    }

    private void reportEnd(int id, int status) {
        if (stopped) {
            return;
        }
        System.err.printf("windlass: node %d ended with status %d. Its log is %s%n", id, status, directory.log(id));
        if (status < FIRST_SIGNAL_STATUS) {
            try (Stream<String> lines = Files.lines(directory.log(id))) {
                lines.filter(line -> !line.startsWith("\t"))
                        .reduce((_, later) -> later)
                        .ifPresent(last -> System.err.println("  " + last));
            } catch (IOException | UncheckedIOException e) {
                System.err.println("  The log cannot be read: " + e.getMessage());
            }
        }
    }

    private List<String> command(int id) {
        String nodes =
                addresses.stream().map(node -> node.hostAndPort(Port.HTTP)).collect(Collectors.joining(","));
        List<String> command = new ArrayList<>(NodeJvm.command(settings.nodes()));
        command.addAll(List.of("node", "--id", Integer.toString(id), "--nodes", nodes));
        command.addAll(List.of("--data", directory.data(id).toString()));
        command.addAll(List.of("--log", directory.log(id).toString()));
        command.addAll(List.of("--pid-file", directory.pidFile(id).toString()));
        if (secure) {
            command.addAll(List.of(
                    "--credentials", directory.credentials().folderOf(host()).toString()));
        }
        command.addAll(settings.arguments());
        return command;
    }

    private String host() {
        return addresses.getFirst().host();
    }

    /** Uses SIGKILL, which also ends a paused process. A node has nothing to save first. */
    private synchronized void killNodes() throws IOException {
        started.forEach(Process::destroyForcibly);
        started.forEach(process -> process.onExit().join());
        for (int id = 0; id < settings.nodes(); id++) {
            PidFile.killOwner(directory.pidFile(id));
        }
    }

    private static List<NodeAddress> addresses(int nodes, int firstPort) {
        return NodeConfig.onLoopback(0, nodes, firstPort, Path.of("")).nodes();
    }
}
