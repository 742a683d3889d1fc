package dev.windlass.server.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.windlass.client.Login;
import dev.windlass.cluster.Port;
import dev.windlass.ports.FreePorts;
import dev.windlass.server.support.Caller.Answer;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Real node processes, started by {@code ./windlass cluster} with their data in {@code directory/data}. */
public record RunningCluster(Launch launch, Path directory, int port, Login login) implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(50);

    /** Creates a cluster, and returns once it is ready. */
    public static RunningCluster create(Path directory, int nodes, String... options) throws IOException {
        return createWith(Map.of(), directory, nodes, options);
    }

    public static RunningCluster createWith(
            Map<String, String> environment, Path directory, int nodes, String... options) throws IOException {
        int port = FreePorts.forNodes(nodes);
        return start(environment, directory, port, List.of("--nodes", nodes, "--port", port), List.of(options));
    }

    /** Starts a stopped cluster again, naming nothing but its directory and the options that change. */
    public RunningCluster resume(String... options) throws IOException {
        return resumeWith(Map.of(), options);
    }

    public RunningCluster resumeWith(Map<String, String> environment, String... options) throws IOException {
        return start(environment, directory, port, List.of(), List.of(options));
    }

    /** Like {@link #resumeWith}, for a cluster that will not get ready. Returns what it has said once that has a text, or it has ended. */
    public String resumeUntilItSays(String text, Map<String, String> environment, String... options)
            throws IOException {
        try (Launch resumed = Launch.startWith(
                environment, Launch.LAUNCHER, directory, "cluster", "--data", "data", List.of(options))) {
            File said = resumed.stderr().toFile();
            await(
                    text,
                    () -> contentOf(said).contains(text) || !resumed.process().isAlive());
            return contentOf(said);
        }
    }

    public Caller node(int id) {
        return new Caller(port + id * Port.PER_NODE, login);
    }

    /** Returns a node's entry in {@code cluster.json}. */
    public JsonNode entry(int id) throws IOException {
        return Caller.parse(Files.readString(directory.resolve("data/cluster.json")))
                .get("nodes")
                .get(id);
    }

    public ProcessHandle process(int id) throws IOException {
        return ProcessHandle.of(entry(id).get("pid").asLong()).orElseThrow();
    }

    /** Sends a node's process a signal, such as STOP. */
    public void signal(int id, String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + process(id).pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    /** Calls a node until it gives an answer, as every client must. */
    public Answer ask(int id, Function<Caller, Answer> call) {
        Answer[] answer = new Answer[1];
        await("an answer from node " + id, () -> {
            try {
                answer[0] = call.apply(node(id));
                return answer[0].status() != 429 && answer[0].status() != 503;
            } catch (UncheckedIOException _) {
                return false;
            }
        });
        return answer[0];
    }

    public Answer get(int id, String path) {
        return ask(id, node -> node.get(path));
    }

    public JsonNode send(int id, String key, String csv) {
        return ask(id, node -> node.csv(key, csv)).json();
    }

    /** Moves the watermark to a window's end, and returns that window once it is published. */
    public JsonNode publish(long window) {
        long length = get(0, "/v1/status").json().get("window_ms").asLong();
        ask(0, node -> node.watermark((window + 1) * length)).text();
        return get(0, "/v1/windows/" + window + "?wait=1m").json();
    }

    /** Returns a process's resident memory on Linux, without the mapped files, which are page cache. */
    public static long anonymousMib(ProcessHandle process) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(line -> line.startsWith("RssAnon:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
                .sum();
    }

    public static void await(String what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                throw new AssertionError("Gave up waiting for " + what);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    @Override
    public void close() {
        launch.close();
    }

    private static RunningCluster start(
            Map<String, String> environment, Path directory, int port, List<?> shape, List<String> options)
            throws IOException {
        Launch launch =
                Launch.startWith(environment, Launch.LAUNCHER, directory, "cluster", "--data", "data", shape, options);
        try {
            await(
                    "the cluster",
                    () -> launch.stdout().toFile().length() > 0
                            || !launch.process().isAlive());
            if (!launch.process().isAlive()) {
                throw new AssertionError("The cluster ended");
            }
            return new RunningCluster(launch, directory, port, Login.toLocalCluster(directory.resolve("data")));
        } catch (AssertionError e) {
            launch.close();
            throw new AssertionError(e.getMessage() + ": " + Files.readString(launch.stderr()), e);
        }
    }
}
