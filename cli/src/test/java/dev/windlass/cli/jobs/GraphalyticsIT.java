package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The examples give Graphalytics' expected outputs on real node processes. */
class GraphalyticsIT {
    private static final Map<String, String> STORES =
            Map.of("wcc", "labels", "bfs", "hops", "sssp", "distances", "pagerank", "ranks");

    @TempDir
    private Path directory;

    private final List<Process> restarted = new ArrayList<>();

    @Test
    void onOneNode() throws IOException {
        try (RunningCluster cluster = start(1)) {
            for (int window = 0; window < Validation.ALL.size(); window++) {
                validate(cluster, window, () -> {});
            }
        }
    }

    @Test
    void onFiveNodesAndWithOneKilledInsideEachAlgorithm() throws IOException {
        try (RunningCluster cluster = start(5)) {
            int window = 0;
            while (window < Validation.ALL.size()) {
                validate(cluster, window++, () -> {});
            }
            for (int algorithm = 0; algorithm < STORES.size(); algorithm++) {
                Path kill = Files.createFile(directory.resolve("kill"));
                validate(cluster, window++, () -> {
                    RunningCluster.await("the kill", () -> !Files.exists(kill));
                    restartTheDeadNode(cluster);
                });
            }
        } finally {
            restarted.forEach(Process::destroyForcibly);
        }
    }

    private RunningCluster start(int nodes) throws IOException {
        Validation.assumeData();
        Path jar = directory.resolve("job.jar");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                        System.out,
                        System.err,
                        "cf",
                        jar.toString(),
                        "-C",
                        "target/test-classes",
                        "dev/windlass/cli/jobs");
        return RunningCluster.create(
                directory,
                nodes,
                "--clock",
                "manual",
                "--window",
                "1ms",
                "--keep",
                "100",
                "--job",
                AllValidations.class.getName(),
                "--jar",
                jar.toString());
    }

    private static void validate(RunningCluster cluster, int window, Runnable whileItRuns) throws IOException {
        Validation validation = Validation.ALL.get(window % Validation.ALL.size());
        String csv = validation.edges().stream()
                .map(edge -> window + "," + edge + "\n")
                .collect(Collectors.joining("", "time,src,dst,weight\n", ""));
        assertThat(TutorialIT.send(cluster, "window-" + window, Caller.CSV, csv).get("rejected"))
                .isEmpty();
        // In the background, because the node that takes the call may be the one to die.
        Thread.startVirtualThread(() -> cluster.ask(0, node -> node.watermark(window + 1)));
        whileItRuns.run();
        cluster.publish(window);
        validation.check(cluster.get(0, "/v1/stores/" + STORES.get(validation.job()) + "?window=" + window)
                .rowsUnder("key,value"));
    }

    private void restartTheDeadNode(RunningCluster cluster) {
        RunningCluster.await("a node to die", () -> IntStream.range(0, 5).anyMatch(id -> restartIfDead(cluster, id)));
    }

    private boolean restartIfDead(RunningCluster cluster, int id) {
        try {
            long pid = Long.parseLong(Files.readString(directory.resolve("data/run/node-" + id + ".pid"))
                    .strip());
            if (ProcessHandle.of(pid).isPresent()) {
                return false;
            }
            List<String> command = cluster.entry(id)
                    .get("command")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            restarted.add(
                    new ProcessBuilder(command).directory(directory.toFile()).start());
            RunningCluster.await(
                    "the node's return",
                    () -> cluster.get(id, "/v1/status")
                            .json()
                            .get("fully_replicated")
                            .asBoolean());
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
