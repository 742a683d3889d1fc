package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class CommandsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void theLauncherWorksThroughALinkAndLeavesAFreshBuildAlone() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("a link"), Launch.LAUNCHER);
        Path libraries = Launch.LAUNCHER.resolveSibling("cli/target/lib");
        FileTime built = Files.getLastModifiedTime(libraries);

        assertThat(Launch.startThrough(link, directory, "--version").output()).matches("windlass \\d+\\.\\d+\\.\\d+\n");
        assertThat(Files.getLastModifiedTime(libraries)).isEqualTo(built);
    }

    @Test
    void aStoppedClusterResumesWithAllThatItHad() throws Exception {
        var first = RunningCluster.create(directory, 3, "--clock", "manual", "--window", "1s");
        JsonNode published;
        JsonNode verdict;
        List<ProcessHandle> nodes;
        try (first) {
            verdict = first.send(0, "k", "2,3,0\n1,2,1000");
            published = first.publish(0);
            nodes = List.of(first.process(0), first.process(1), first.process(2));
            assertThat(Launch.start(directory, "cluster", "--data", "data").failure())
                    .contains("already running");
            assertThat(new ProcessBuilder(
                                    "sh", "-c", "kill -STOP " + nodes.get(1).pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
        assertThat(nodes).noneMatch(ProcessHandle::isAlive);
        assertThat(Launch.start(directory, "cluster", "--data", "data", "--window", "2s")
                        .failure())
                .contains("created with --window 1s");

        try (var second = first.resume()) {
            assertThat(second.get(1, "/v1/windows/latest").json()).isEqualTo(published);
            assertThat(second.send(2, "k", "2,3,0\n1,2,1000")).isEqualTo(verdict);
            assertThat(second.publish(1).get("links").asInt()).isOne();
            assertThat(second.get(2, "/v1/labels").rowsUnder("account,label"))
                    .containsExactlyInAnyOrder("1,1", "2,1", "3,1");
            assertThat(second.get(0, "/v1/labels?window=0").rowsUnder("account,label"))
                    .containsExactlyInAnyOrder("2,2", "3,2");
        }
    }

    @Test
    void theListedCommandRestartsAWipedNode() throws IOException {
        Process restarted;
        try (var cluster = RunningCluster.create(directory, 3, "--clock", "manual")) {
            cluster.send(0, "k", "1,2,0");
            cluster.publish(0);
            RunningCluster.await(
                    "all copies",
                    () -> cluster.get(0, "/v1/status")
                            .json()
                            .get("fully_replicated")
                            .asBoolean());
            JsonNode entry = cluster.entry(2);
            ProcessHandle killed = cluster.process(2);
            killed.destroyForcibly();
            killed.onExit().join();
            DurableFiles.deleteTree(Path.of(entry.get("data").asString()));

            restarted = new ProcessBuilder(entry.get("command")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList())
                    .redirectError(Redirect.INHERIT)
                    .start();

            assertThat(cluster.get(2, "/v1/accounts/2").json().get("label").asString())
                    .isEqualTo("1");
            assertThat(entry.get("url").asString())
                    .isEqualTo("http://127.0.0.1:" + cluster.node(2).port());
            assertThat(Files.readAllLines(Path.of(entry.get("log").asString())))
                    .filteredOn(line -> line.contains("Node 2 of 3 is starting"))
                    .hasSize(2);
            assertThat(cluster.launch().stderr()).content().contains("node 2 ended");
        }
        RunningCluster.await("the restarted node to stop with the others", () -> !restarted.isAlive());
    }

    @Test
    void aNodeRefusesSettingsThatDifferFromItsClusters() throws IOException {
        var cluster = RunningCluster.create(directory, 1, "--window", "1s");
        cluster.close();

        Launch node = Launch.start(
                directory,
                "node",
                "--id=0",
                "--nodes=127.0.0.1:" + cluster.port(),
                "--data=data/node-0",
                "--window=1m");
        assertThat(node.failure()).contains("created with --window 1s");
    }

    @Test
    void aBusyPortIsNamed() throws IOException {
        int port = FreePorts.forNodes(2);
        try (var _ = new ServerSocket(port + 10, 1, InetAddress.getLoopbackAddress())) {
            assertThat(Launch.start(directory, "cluster", "--nodes", 2, "--data", "data", "--port", port)
                            .failure())
                    .contains("Cannot listen on 127.0.0.1:" + (port + 10));
            assertThat(Launch.start(directory, "node", "--id=0", "--nodes=localhost:" + (port + 10), "--data=one")
                            .failure())
                    .contains("Cannot listen on 127.0.0.1:" + (port + 10));
        }
    }

    @Test
    void listeningBeyondLoopbackNeedsCredentials() throws IOException {
        assertThat(Launch.start(directory, "node", "--id=0", "--nodes=localhost", "--data=one", "--bind=0.0.0.0")
                        .failure())
                .contains("needs TLS and tokens", "--credentials");
    }

    @Test
    void theDemoPrintsALineForEachWindow() throws IOException {
        String output = Launch.start(directory, "demo", "--windows", 2, "--port", FreePorts.forNodes(3))
                .output();

        assertThat(output).startsWith("The console is at http://127.0.0.1:");
        assertThat(output.lines().skip(1)).hasSize(2).allMatch(line -> line.matches("window \\d+: .* links, .* ms"));
    }
}
