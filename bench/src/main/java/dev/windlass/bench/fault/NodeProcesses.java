package dev.windlass.bench.fault;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/** Kills, pauses and starts the nodes of a {@code windlass cluster}, which ends them all when it is itself ended. */
public final class NodeProcesses implements AutoCloseable {
    private static final Duration EXIT_POLL = Duration.ofMillis(5);

    private final JsonNode listed;
    private final Map<Integer, ProcessHandle> restarted = new ConcurrentHashMap<>();

    /** Takes the {@code nodes} of {@code cluster.json}. */
    public NodeProcesses(JsonNode listed) {
        this.listed = listed;
    }

    void kill(List<Integer> nodes) throws IOException, InterruptedException {
        for (ProcessHandle process : signal(nodes, "KILL")) {
            // For a process that is not a child, onExit would look only every 300 ms.
            while (process.isAlive()) {
                Thread.sleep(EXIT_POLL);
            }
        }
    }

    void start(List<Integer> nodes) throws IOException {
        for (int node : nodes) {
            JsonNode entry = listed.required(node);
            Process process = new ProcessBuilder(entry.required("command")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList())
                    .redirectErrorStream(true)
                    .redirectOutput(
                            Redirect.appendTo(new File(entry.required("log").asString())))
                    .start();
            restarted.put(node, process.toHandle());
        }
    }

    void pause(List<Integer> nodes) throws IOException, InterruptedException {
        var _ = signal(nodes, "STOP");
    }

    void resume(List<Integer> nodes) throws IOException, InterruptedException {
        var _ = signal(nodes, "CONT");
    }

    /** Ends the processes that were started here. One that is still starting is unknown to the cluster's command. */
    @Override
    public void close() {
        restarted.values().forEach(ProcessHandle::destroyForcibly);
        restarted.values().forEach(process -> process.onExit().join());
    }

    private List<ProcessHandle> signal(List<Integer> nodes, String name) throws IOException, InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>();
        StringBuilder command = new StringBuilder("kill -s " + name);
        for (int node : nodes) {
            ProcessHandle process = running(node);
            processes.add(process);
            command.append(' ').append(process.pid());
        }
        if (new ProcessBuilder("sh", "-c", command.toString())
                        .inheritIO()
                        .start()
                        .waitFor()
                != 0) {
            throw new IOException("'" + command + "' failed");
        }
        return processes;
    }

    private ProcessHandle running(int node) throws IOException {
        return Optional.ofNullable(restarted.get(node))
                .or(() -> ProcessHandle.of(listed.required(node).required("pid").asLong()))
                .filter(ProcessHandle::isAlive)
                .orElseThrow(() -> new IOException("node " + node + " has ended by itself"));
    }
}
