package dev.windlass.cli.resize;

import static dev.windlass.fixtures.RunningCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.NodeListing;
import dev.windlass.client.Token;
import dev.windlass.cluster.Departure;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Changes the nodes of real clusters under load, with crashes in the middle of the steps. */
class ResizeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final List<Process> restarted = new ArrayList<>();
    private RunningCluster cluster;
    private int sparePort;

    @AfterEach
    void stop() {
        cluster.close();
        restarted.forEach(Process::destroyForcibly);
    }

    @Test
    void nodesComeAndGoAndTheirDisksAreNotMissed() throws Exception {
        create(5);
        try (Load load = new Load(cluster)) {
            load.awaitProgress();
            refuseUnsafeSteps();
            List<JsonNode> first = entries();

            load.client().nodes().add(List.of(spare(0), spare(1), spare(2)));
            restart(kill(0));
            awaitSettled(load);
            assertThat(load.client().status().nodes()).hasSize(8);
            // Partitions move a few at a time, and go on moving once the step has settled.
            await(
                    "an even share for node 7",
                    () -> cluster.get(1, "/v1/status")
                                    .json()
                                    .at("/nodes/7/partitions")
                                    .asInt()
                            == 5);
            // Its state and input now go to ledgers that may have all their copies on the new nodes.
            load.awaitProgress();

            List<JsonNode> leavers = entries().subList(5, 8);
            load.client().nodes().retire(List.of(5, 6, 7));
            await("the retirement to begin", () -> !inState(load, "retiring").isEmpty());
            restart(kill(cluster.get(1, "/v1/status").json().get("coordinator").asInt()));
            assertThat(awaitSettled(load).nodesOption()).endsWith(",-,-,-");
            await("cluster.json", () -> entries().size() == 5);
            assertStaysDown(leavers.getFirst(), "it has been retired");
            for (JsonNode leaver : leavers) {
                awaitEnd(leaver);
                DurableFiles.deleteTree(dataOf(leaver));
            }
            assertStaysDown(leavers.getLast(), "it has been retired");

            assertThat(windlass(Map.of(), "replace", 4, spare(3)).output()).contains(spare(3), "Fully replicated");
            assertStaysDown(first.get(4), "it has been replaced by the node at " + spare(3));
            DurableFiles.deleteTree(dataOf(first.get(4)));

            // It knows only its first list of nodes, which has the old address of a voter.
            DurableFiles.deleteTree(dataOf(kill(1)));
            restart(first.get(1));
            awaitSettled(load);
            load.stop();
            load.verify();

            cluster.close();
            cluster = cluster.resume();
            assertThat(entries()).hasSize(5);
            assertThat(entries().get(4).get("url").asString()).endsWith(spare(3));
            load.verify();
        }
    }

    @Test
    void aSecuredClusterOfThreeReplacesADeadVoterGrowsToFiveVotesAndRestarts() throws Exception {
        create(3, "--secure");
        Path credentials = directory.resolve("data/credentials");
        Map<String, String> admin = Map.of(
                "WINDLASS_CA", credentials.resolve("ca.pem").toString(),
                "WINDLASS_TOKEN", cluster.login().token());
        try (Load load = new Load(cluster)) {
            load.awaitProgress();
            DurableFiles.deleteTree(dataOf(kill(2)));
            windlass(admin, "replace", 2, spare(0)).output();
            load.awaitProgress();

            assertThat(windlass(admin, "add", spare(1), spare(2)).output()).containsPattern("4 .* member, voter");
            List<JsonNode> before = entries();
            windlass(admin, "restart", 0, 4).output();
            assertThat(entries().get(4).get("pid")).isNotEqualTo(before.get(4).get("pid"));

            assertThat(load.client().status().nodes()).hasSize(5);

            // Three nodes could not write with one down.
            JsonNode firstDown = kill(0);
            load.stop();
            load.verify();

            // Only five votes leave a majority without two of the first three, and so can store a token.
            load.resume();
            load.awaitProgress();
            JsonNode secondDown = kill(1);
            assertThat(inState(load, "member")).hasSize(5);
            load.client().tokens().create("made-with-two-down", List.of("read"));

            // Windows may wait now, for a ledger with copies on both. They must go on by themselves, with nothing lost.
            restart(firstDown);
            restart(secondDown);
            load.stop();
            load.verify();
            assertThat(load.client().tokens().list()).extracting(Token::name).contains("made-with-two-down");
            assertThat(dataOf(before.get(0)).resolve("audit/admin.jsonl"))
                    .content()
                    .contains("/v1/nodes/");
        }
    }

    private void refuseUnsafeSteps() {
        Caller node = cluster.node(0);
        node.post("/v1/nodes/retire", "{\"ids\": [4]}").problem(409, "Node 4 votes");
        node.post("/v1/nodes/retire", "{\"ids\": []}").problem(400, "array");
        node.post("/v1/nodes/retire", "{\"ids\": [99999999999]}").problem(400, "");
        node.post("/v1/nodes/add", "{\"addresses\": [\"a,b\"]}").problem(400, "not a host name");
        node.post("/v1/nodes/replace", "{\"id\": 1}").problem(400, "id and address");
    }

    private void create(int nodes, String... options) throws IOException {
        List<String> all = new ArrayList<>(List.of(options));
        all.addAll(List.of("--clock", "manual"));
        cluster = RunningCluster.create(directory, nodes, all.toArray(String[]::new));
        sparePort = FreePorts.forNodes(4);
    }

    private String spare(int index) {
        return "127.0.0.1:" + (sparePort + index * Port.PER_NODE);
    }

    private Launch windlass(Map<String, String> environment, Object... arguments) throws IOException {
        String url = entries().getFirst().get("url").asString();
        return Launch.startWith(environment, Launch.LAUNCHER, directory, "nodes", List.of(arguments), "--url", url);
    }

    private static NodeListing awaitSettled(Load load) {
        await("the step", () -> load.client().nodes().list().settled());
        return load.client().nodes().list();
    }

    private static List<NodeListing.Node> inState(Load load, String state) {
        return load.client().nodes().list().inState(state);
    }

    private List<JsonNode> entries() {
        try {
            return Caller.parse(Files.readString(directory.resolve("data/cluster.json")))
                    .get("nodes")
                    .valueStream()
                    .toList();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Kills the process that last claimed a node's pid file, which may be one that this test has started. */
    private JsonNode kill(int id) throws IOException {
        JsonNode entry = entries().get(id);
        ProcessHandle process = ProcessHandle.of(
                        Long.parseLong(Files.readString(pidFileOf(entry)).strip()))
                .orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        return entry;
    }

    private Process restart(JsonNode entry) throws IOException {
        restarted.add(new ProcessBuilder(commandOf(entry))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("console.txt").toFile())
                .start());
        return restarted.getLast();
    }

    private void assertStaysDown(JsonNode entry, String reason) throws Exception {
        awaitEnd(entry);
        Process process = restart(entry);
        assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
        assertThat(directory.resolve("console.txt")).content().contains(reason);
        assertThat(process.exitValue()).isEqualTo(Departure.STAY_DOWN);
    }

    /** Waits until a node has stopped. It checks the lock on the node's pid file, since the process id may be another program's by now. */
    private static void awaitEnd(JsonNode entry) {
        await("a node to stop", () -> {
            try (FileChannel pidFile = FileChannel.open(pidFileOf(entry), StandardOpenOption.WRITE)) {
                return pidFile.tryLock() != null;
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        });
    }

    private static Path pidFileOf(JsonNode entry) {
        List<String> command = commandOf(entry);
        return Path.of(command.get(command.indexOf("--pid-file") + 1));
    }

    private static List<String> commandOf(JsonNode entry) {
        return entry.get("command").valueStream().map(JsonNode::asString).toList();
    }

    private static Path dataOf(JsonNode entry) {
        return Path.of(entry.get("data").asString());
    }
}
