package dev.windlass.checker.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.windlass.checker.record.Clock;
import dev.windlass.client.Login;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The processes of a {@code windlass cluster} that this object started. It signals no others. */
public final class LocalCluster implements AutoCloseable {
    /** Long enough for the launcher to build first. */
    private static final Duration START_LIMIT = Duration.ofMinutes(5);

    private static final Duration EXIT_LIMIT = Duration.ofMinutes(1);

    private static final int PORTS_PER_NODE = 10;

    private record Node(int id, URI url, Path data) {}

    private record Program(List<String> command, String name) {}

    private final Path root;
    private final Path logs;
    private final Process launcher;

    /** Like the next three, by the number of the process. The first nodes have their ids as numbers. */
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();

    private final Map<Integer, Process> children = new ConcurrentHashMap<>();
    private final List<Program> programs = new CopyOnWriteArrayList<>();

    private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
    private final List<Integer> members = new CopyOnWriteArrayList<>();
    private final Thread onExit = new Thread(this::killAll);
    private int portsTaken;

    /** Runs {@code command} with {@code --data} under {@code directory}, where the processes' output goes too. */
    public LocalCluster(List<String> command, Path directory) throws IOException, InterruptedException {
        root = directory.resolve("cluster");
        logs = Files.createDirectories(directory.resolve("logs"));
        var arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--data", root.toString()));
        launcher = spawn(arguments, "cluster.log");
        Runtime.getRuntime().addShutdownHook(onExit);
        try {
            adoptNodes(root.resolve("cluster.json"));
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private void adoptNodes(Path description) throws IOException, InterruptedException {
        var _ = Clock.await(START_LIMIT, () -> Files.exists(description) || !launcher.isAlive());
        if (!Files.exists(description)) {
            throw new IOException("the cluster did not start: see " + logs);
        }
        for (JsonNode node : JsonMapper.shared().readTree(description).required("nodes")) {
            long pid = node.required("pid").longValue();
            processes.add(launcher.descendants()
                    .filter(process -> process.pid() == pid)
                    .findAny()
                    .orElseThrow(() -> new IOException("process " + pid + " is not a running node: see " + logs)));
            programs.add(new Program(
                    node.required("command")
                            .valueStream()
                            .map(JsonNode::stringValue)
                            .toList(),
                    "node-" + nodes.size()));
            int id = nodes.size();
            members.add(id);
            nodes.put(
                    id,
                    new Node(
                            id,
                            URI.create(node.required("url").stringValue()),
                            Path.of(node.required("data").stringValue())));
        }
    }

    public List<URI> urls() {
        return members.stream().map(this::url).toList();
    }

    /** Returns the first of enough ports for some more nodes, after all that are taken. */
    public int takePorts(int nodeCount) {
        portsTaken = Math.max(portsTaken, nodes.size() * PORTS_PER_NODE);
        int first = url(0).getPort() + portsTaken;
        portsTaken += nodeCount * PORTS_PER_NODE;
        return first;
    }

    /** The processes that are meant to be running nodes. */
    List<Integer> members() {
        return List.copyOf(members);
    }

    /** Starts a node as on a new machine: with the first node's options, but its own id, list of nodes and files. */
    int startNewcomer(int id, URI url, String nodesOption) throws IOException {
        String name = "node-" + id + "-at-" + url.getPort();
        Path data = root.resolve(name);
        Map<String, Object> own = Map.of(
                "--id", id,
                "--nodes", nodesOption,
                "--data", data,
                "--log", root.resolve("logs").resolve(name + ".log"),
                "--pid-file", root.resolve(name + ".pid"));
        var command = new ArrayList<>(programs.getFirst().command());
        own.forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
        int node = startBeside(command, name);
        nodes.put(node, new Node(id, url, data));
        members.add(node);
        return node;
    }

    void noteLeaving(int node) {
        members.remove(Integer.valueOf(node));
    }

    /** Ends {@code windlass cluster}, which would itself start the nodes that are announced. No node may be running. */
    void endLauncher() {
        launcher.destroyForcibly().onExit().join();
    }

    int id(int node) {
        return node(node).id();
    }

    URI url(int node) {
        return node(node).url();
    }

    private Node node(int number) {
        return Objects.requireNonNull(nodes.get(number));
    }

    /** The option that points a {@code windlass} command at the nodes. */
    String urlOption() {
        return urls().stream().map(URI::toString).collect(Collectors.joining(",", "--url=", ""));
    }

    public Login login() throws IOException {
        return Login.toLocalCluster(root);
    }

    Path data(int node) {
        return node(node).data();
    }

    boolean isAlive(int node) {
        return processes.get(node).isAlive();
    }

    /** Sends SIGKILL to all of them first, and then waits, so that none outlives the others to react. */
    void kill(List<Integer> victims) throws IOException, InterruptedException {
        victims.forEach(node -> processes.get(node).destroyForcibly());
        if (!Clock.await(EXIT_LIMIT, () -> victims.stream().noneMatch(this::isAlive))) {
            throw new IOException("nodes " + victims + " outlived SIGKILL");
        }
    }

    void start(int node) throws IOException {
        processes.set(node, launch(node));
    }

    /** Waits for a process that this object started itself, and returns its exit status, or none if it runs on. */
    OptionalInt awaitExit(int process, Duration limit) throws InterruptedException {
        Process child = Objects.requireNonNull(children.get(process));
        return child.waitFor(limit) ? OptionalInt.of(child.exitValue()) : OptionalInt.empty();
    }

    /** Starts a process that is no node, and returns the number by which it is killed, paused and started as one is. */
    synchronized int startBeside(List<String> command, String name) throws IOException {
        programs.add(new Program(command, name));
        processes.add(launch(programs.size() - 1));
        return processes.size() - 1;
    }

    /** Waits until a program that was started beside the cluster has logged some text. */
    void awaitLogged(String name, String text) throws IOException, InterruptedException {
        Path log = logs.resolve(name + ".log");
        boolean logged = Clock.await(START_LIMIT, () -> {
            try {
                return Files.readString(log, ISO_8859_1).contains(text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        if (!logged) {
            throw new IOException(name + " did not start: see " + logs);
        }
    }

    void runToEnd(List<String> command, String name) throws IOException, InterruptedException {
        if (spawn(command, name + ".log").waitFor() != 0) {
            throw new IOException(name + " failed: see " + logs);
        }
    }

    void pause(int node) throws IOException, InterruptedException {
        signal(node, "STOP");
    }

    void resume(int node) throws IOException, InterruptedException {
        signal(node, "CONT");
    }

    private void signal(int node, String name) throws IOException, InterruptedException {
        if (isAlive(node)) {
            String command = "kill -s " + name + " " + processes.get(node).pid();
            if (spawn(List.of("sh", "-c", command), "signals.log").waitFor() != 0 && isAlive(node)) {
                throw new IOException("'" + command + "' failed: see " + logs);
            }
        }
    }

    /** Ends the program's log with its exit status, which is all that one killed from outside leaves behind. */
    private ProcessHandle launch(int number) throws IOException {
        Program program = programs.get(number);
        String log = program.name() + ".log";
        Process process = spawn(program.command(), log);
        children.put(number, process);
        var _ = process.onExit().thenAccept(ended -> {
            try {
                Files.writeString(
                        logs.resolve(log), "Exit status " + ended.exitValue() + "\n", StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return process.toHandle();
    }

    private Process spawn(List<String> command, String log) throws IOException {
        var builder = new ProcessBuilder(command);
        Path credentials = root.resolve("credentials");
        if (Files.exists(credentials)) {
            builder.environment().put("WINDLASS_TOKEN", Objects.requireNonNull(login().token()));
            builder.environment()
                    .put("WINDLASS_CA", credentials.resolve("ca.pem").toString());
        }
        return builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logs.resolve(log).toFile()))
                .start();
    }

    private void killAll() {
        var all = new ArrayList<>(processes);
        launcher.descendants().forEach(all::add);
        all.forEach(ProcessHandle::destroyForcibly);
        all.forEach(process -> process.onExit().join());
        launcher.destroyForcibly();
    }

    @Override
    public void close() {
        killAll();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }
}
