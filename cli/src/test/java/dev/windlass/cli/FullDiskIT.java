package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A limit of 0 on the size of a process's files fails its writes as a full disk does, and needs no mount. */
class FullDiskIT {
    private static final String PRLIMIT = "/usr/bin/prlimit";
    private static final String CAUSE = "disk is full";

    @Test
    void aSingleNodeNamesItsDiskAndGoesOnOnceThatTakesWrites(@TempDir Path directory) throws Exception {
        assumeTrue(Files.isExecutable(Path.of(PRLIMIT)));
        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            Caller node = cluster.node(0);
            cluster.send(0, "before", "1,2,0\n");

            limitFileSize(cluster, 0, "0");
            RunningCluster.await(
                    "the status to name the disk", () -> blocker(node).contains(CAUSE));
            assertThat(blocker(node)).doesNotContain("voters", "coordinator");
            assertThat(node.post("/v1/deny-list/add", "{\"accounts\": [\"7\"]}")
                            .problem(503, CAUSE)
                            .toString())
                    .doesNotContain("voters");

            limitFileSize(cluster, 0, "unlimited");
            cluster.send(0, "after", "2,3,1\n");
            assertThat(cluster.publish(0).get("links").asInt()).isEqualTo(2);
            assertThat(blocker(node)).doesNotContain(CAUSE);
        }
    }

    /** As on a disk that has turned read-only, there is room. A window that had to spill there would never be published. */
    @Test
    void aNodeWhoseDiskTakesNoWritesLosesItsPartitionsUntilItDoes(@TempDir Path directory) throws Exception {
        assumeTrue(Files.isExecutable(Path.of(PRLIMIT)));
        try (RunningCluster cluster = RunningCluster.create(directory, 4, "--clock", "manual")) {
            RunningCluster.await("node 0 to own partitions", () -> partitionsOfFirst(cluster) > 0);
            cluster.send(1, "before", "1,2,0\n");

            limitFileSize(cluster, 0, "0");
            RunningCluster.await(
                    "node 0 to be excluded for its disk",
                    () -> partitionsOfFirst(cluster) == 0
                            && statusOfFirst(cluster).toString().contains("full disk"));
            cluster.send(1, "meanwhile", "2,3,1\n");

            limitFileSize(cluster, 0, "unlimited");
            RunningCluster.await("node 0 to get partitions again", () -> partitionsOfFirst(cluster) > 0);
            assertThat(cluster.publish(0).get("links").asInt()).isEqualTo(2);
        }
    }

    /** The node is no voter, so only its probe finds out. */
    @Test
    void aNodeWhoseDiskTakesNoWritesIsNotRestartedAndKeepsOthersFromBeingReplaced(@TempDir Path directory)
            throws Exception {
        assumeTrue(Files.isExecutable(Path.of(PRLIMIT)));
        try (RunningCluster cluster = RunningCluster.create(directory, 6, "--clock", "manual")) {
            limitFileSize(cluster, 5, "0");
            RunningCluster.await(
                    "the cluster to wait for nothing but the disk",
                    () -> waitingFor(cluster.get(1, "/v1/nodes")).equals("node 5, which has a full disk"));

            cluster.ask(1, node -> node.post("/v1/nodes/restart", "{\"id\": 5}"))
                    .problem(409, "takes no writes");

            String step = Caller.toJson(Map.of("id", 2, "address", "localhost:" + FreePorts.forNodes(1)));
            assertThat(cluster.ask(1, node -> node.post("/v1/nodes/replace", step))
                            .status())
                    .isEqualTo(200);
            RunningCluster.await(
                    "the replacement to wait for the disk",
                    () -> waitingFor(cluster.get(1, "/v1/nodes")).equals("node 5, whose disk takes no writes"));
        }
    }

    private static String waitingFor(Caller.Answer listing) {
        return listing.json().path("waiting_for").asString("");
    }

    private static int partitionsOfFirst(RunningCluster cluster) {
        return statusOfFirst(cluster).path("partitions").asInt(-1);
    }

    private static JsonNode statusOfFirst(RunningCluster cluster) {
        return cluster.get(1, "/v1/status").json().at("/nodes/0");
    }

    private static String blocker(Caller node) {
        return node.get("/v1/status").json().get("blocked_by").asString();
    }

    private static void limitFileSize(RunningCluster cluster, int node, String bytes)
            throws IOException, InterruptedException {
        String pid = Long.toString(cluster.process(node).pid());
        assertThat(new ProcessBuilder(PRLIMIT, "--pid", pid, "--fsize=" + bytes + ":")
                        .start()
                        .waitFor())
                .isZero();
    }
}
