package dev.windlass.checker.faults;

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
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The processes of a {@code windlass cluster} that this object started. It signals no others. */
public final class LocalCluster implements AutoCloseable {
    /** Long enough for the launcher to build first. */
    private static final Duration START_LIMIT = Duration.ofMinutes(5);

    private static final Duration EXIT_LIMIT = Duration.ofMinutes(1);

    private record Node(URI url, Path data) {}

    private record Program(List<String> command, String name) {}

    private final Path root;
    private final Path logs;
    private final Process launcher;
    private final List<Node> nodes = new ArrayList<>();

    /** Like the next, by the number of the process: the nodes come first. */
    private final List<Program> programs = new ArrayList<>();

    private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
    private final Thread onExit = new Thread(this::killAll);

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
            nodes.add(new Node(
                    URI.create(node.required("url").stringValue()),
                    Path.of(node.required("data").stringValue())));
        }
    }

    public List<URI> urls() {
        return nodes.stream().map(Node::url).toList();
    }

    public Login login() throws IOException {
        return Login.toLocalCluster(root);
    }

    Path data(int node) {
        return nodes.get(node).data();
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
        processes.set(node, launch(programs.get(node)));
    }

    /** Starts a process that is no node, and returns the number by which it is killed, paused and started as one is. */
    int startBeside(List<String> command, String name) throws IOException {
        programs.add(new Program(command, name));
        processes.add(launch(programs.getLast()));
        return processes.size() - 1;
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
    private ProcessHandle launch(Program program) throws IOException {
        String log = program.name() + ".log";
        Process process = spawn(program.command(), log);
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
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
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
