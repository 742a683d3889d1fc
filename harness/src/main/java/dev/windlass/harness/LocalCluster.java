package dev.windlass.harness;

import dev.windlass.client.Login;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/**
 * A {@code windlass cluster} that this object started. Closing it, or ending the JVM, ends all its processes.
 *
 * <p>A node is identified here by its number among the {@link #processes}. For the nodes that the cluster began with, that is also
 * their id.
 */
public final class LocalCluster implements AutoCloseable {
    /** The value of {@code --zones} for a cluster that is to lose a zone. */
    public static final int ZONES = 3;

    public static final int PORTS_PER_NODE = 10;

    private record Node(int id, URI url, Path data) {}

    private final Path directory;
    private final boolean isTemporary;
    private final Processes processes;
    private final Process launcher;
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
    private final List<Integer> members = new CopyOnWriteArrayList<>();
    private final Thread onExit = new Thread(this::end);
    private int portsTaken;

    /** Runs {@code command} with its {@code --data} under {@code directory}. The data and all processes' logs stay there. */
    public static LocalCluster keptIn(Path directory, List<String> command) throws IOException, InterruptedException {
        return new LocalCluster(command, directory, /* isTemporary= */ false);
    }

    /** Runs {@code command} in a new folder inside {@code parent}, which is deleted at the end. Its errors go to this JVM's. */
    public static LocalCluster temporary(Path parent, List<String> command) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(parent), "windlass-");
        return new LocalCluster(command, directory, /* isTemporary= */ true);
    }

    private LocalCluster(List<String> command, Path directory, boolean isTemporary)
            throws IOException, InterruptedException {
        this.directory = directory;
        this.isTemporary = isTemporary;
        processes = new Processes(Files.createDirectories(logs()));
        var arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--data", folder().toString()));
        ProcessBuilder builder = processes.builder(arguments, "cluster");
        if (isTemporary) {
            builder.redirectErrorStream(false).redirectError(Redirect.INHERIT);
        }
        launcher = builder.start();
        Runtime.getRuntime().addShutdownHook(onExit);
        try {
            awaitStart();
            adoptNodes();
            handOnCredentials();
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private void awaitStart() throws IOException, InterruptedException {
        Path list = folder().resolve(ListedNode.FILE);
        var _ = Processes.await(Processes.START_LIMIT, () -> Files.exists(list) || !launcher.isAlive());
        if (!Files.exists(list)) {
            throw new IOException("the cluster did not start" + (isTemporary ? "" : ": see " + logs()));
        }
    }

    private void adoptNodes() throws IOException {
        for (ListedNode listed : ListedNode.readAll(folder())) {
            ProcessHandle process = launcher.descendants()
                    .filter(descendant -> descendant.pid() == listed.pid())
                    .findAny()
                    .orElseThrow(() -> new IOException("process " + listed.pid() + " is not a running node"));
            int id = processes.adopt(process, listed.command(), "node-" + nodes.size());
            nodes.put(id, new Node(id, listed.url(), listed.data()));
            members.add(id);
        }
    }

    /** Passes the cluster's token and certificate on to the commands that are started later, so that they can call a secured cluster. */
    private void handOnCredentials() throws IOException {
        Path credentials = folder().resolve("credentials");
        if (Files.exists(credentials)) {
            processes.setVariable("WINDLASS_TOKEN", Objects.requireNonNull(login().token()));
            processes.setVariable("WINDLASS_CA", credentials.resolve("ca.pem").toString());
        }
    }

    /** The cluster's {@code --data}. */
    public Path folder() {
        return directory.resolve("cluster");
    }

    public Processes processes() {
        return processes;
    }

    public Login login() throws IOException {
        return Login.toLocalCluster(folder());
    }

    /** Returns the numbers of the processes that are meant to be running as nodes. */
    public List<Integer> members() {
        return List.copyOf(members);
    }

    /** Returns the members that are in the same zone as a node, if the cluster was started with {@code --zones} set to {@link #ZONES}. */
    public List<Integer> zoneOf(int node) {
        return members.stream()
                .filter(other -> id(other) % ZONES == id(node) % ZONES)
                .toList();
    }

    public int id(int node) {
        return node(node).id();
    }

    public Path data(int node) {
        return node(node).data();
    }

    public URI url(int node) {
        return node(node).url();
    }

    public List<URI> urls() {
        return members.stream().map(this::url).toList();
    }

    /** The option that points a {@code windlass} command at the nodes. */
    public String urlOption() {
        return urls().stream().map(URI::toString).collect(Collectors.joining(",", "--url=", ""));
    }

    /** Reserves ports for {@code nodeCount} more nodes, after all that are in use, and returns the first of them. */
    public int takePorts(int nodeCount) {
        portsTaken = Math.max(portsTaken, nodes.size() * PORTS_PER_NODE);
        int first = url(0).getPort() + portsTaken;
        portsTaken += nodeCount * PORTS_PER_NODE;
        return first;
    }

    /** Starts a node as on a new machine: with the first node's options, but its own id, list of nodes and files. */
    public int startNewcomer(int id, URI url, String nodesOption) throws IOException {
        String name = "node-" + id + "-at-" + url.getPort();
        Path data = folder().resolve(name);
        Map<String, Object> own = Map.of(
                "--id", id,
                "--nodes", nodesOption,
                "--data", data,
                "--log", folder().resolve("logs").resolve(name + ".log"),
                "--pid-file", folder().resolve(name + ".pid"));
        var command = new ArrayList<>(processes.command(0));
        own.forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
        int node = processes.startNew(command, name);
        nodes.put(node, new Node(id, url, data));
        members.add(node);
        return node;
    }

    public void noteLeaving(int node) {
        members.remove(Integer.valueOf(node));
    }

    /** Kills the {@code windlass cluster} process, which would otherwise start any newly announced nodes itself. No node may be running. */
    public void endLauncher() {
        Processes.awaitEnd(launcher.destroyForcibly().toHandle());
    }

    @Override
    public void close() {
        end();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    private synchronized void end() {
        if (isTemporary) {
            // Ask the launcher to stop first. It then ends its nodes itself, without reporting each of them as lost.
            launcher.destroy();
            Processes.awaitEnd(launcher.toHandle());
        }
        var all = new ArrayList<>(processes.all());
        launcher.descendants().forEach(all::add);
        all.forEach(ProcessHandle::destroyForcibly);
        all.forEach(Processes::awaitEnd);
        launcher.destroyForcibly();
        if (isTemporary) {
            try {
                FileUtils.deleteDirectory(directory.toFile());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private Node node(int number) {
        return Objects.requireNonNull(nodes.get(number));
    }

    private Path logs() {
        return directory.resolve("logs");
    }
}
