package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.jobs.ColumnPlaces;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job's mistakes are named, on real processes, and stop no node. */
class FaultyJobIT {
    private static final String JOB = FaultyJob.class.getName();
    private static final String HEADER = "time,account,amount\n";
    private static final int NODES = 3;

    @TempDir
    private Path directory;

    private Path jar;

    @BeforeEach
    void writeJar() throws IOException {
        jar = FaultyJob.writeJar(directory);
    }

    @Test
    void aRequestOrAWindowFailsAndAllNodesStayUp() throws IOException {
        try (RunningCluster cluster = create()) {
            cluster.ask(
                            0,
                            node -> node.send(node.request("/v1/records")
                                    .header("Content-Type", Caller.CSV)
                                    .POST(BodyPublishers.ofString(HEADER + "0,cy,1\n0,unlinked,1\n"))))
                    .problem(500, "NoClassDefFoundError: demo/Validator");
            TutorialIT.send(cluster, "first", Caller.CSV, HEADER + "0,al,1\n0,bo," + FaultyJob.UNREADABLE);
            assertThat(cluster.publish(0).get("links").asInt()).isEqualTo(2);
            cluster.get(1, "/v1/stores/balances/entry?key=bo").problem(500, "A negative balance");

            // Any 99 of these fit in a long, so only the sum over all nodes overflows.
            String deposits = IntStream.range(0, 100)
                    .mapToObj(account -> "60000,a" + account + "," + Long.MAX_VALUE / 99)
                    .collect(Collectors.joining("\n"));
            TutorialIT.send(cluster, "second", Caller.CSV, HEADER + deposits);
            cluster.ask(0, node -> node.watermark(120_000)).text();
            RunningCluster.await("the failure", () -> blocker(cluster).contains("long overflow"));

            assertThat(blocker(cluster)).contains("Window 1 failed");
            for (int node = 0; node < NODES; node++) {
                assertThat(cluster.get(node, "/v1/stores/balances/entry?key=al").text())
                        .isEqualToIgnoringNewLines("{\"window\":0,\"key\":\"al\",\"value.amount\":1}");
            }
        }
    }

    @Test
    void aJobWithAnotherStoreStopsTheCommandAndIsNotRemembered() throws IOException {
        RunningCluster cluster = create();
        try (cluster) {
            TutorialIT.send(cluster, "first", Caller.CSV, HEADER + "0,al,1");
            cluster.publish(0);
        }

        assertThat(Launch.start(directory, "cluster", "--data", "data", "--param", "fault=store")
                        .failure())
                .containsPattern("The cluster did not start.*\\n.*its stores.* adds .*added")
                .doesNotContain("Exception");

        try (RunningCluster resumed = cluster.resume()) {
            assertThat(resumed.get(0, "/v1/stores/balances").rowsUnder("key,value.amount"))
                    .containsExactly("al,1");
        }
    }

    @Test
    void aJobMayRenameAColumnButNotMoveOneInItsClusterOrItsBackup() throws IOException {
        String moved = "'value.high' as column 2 of its store ranges, where it was stored as column 3";
        Path backup = directory.resolve("backup");
        RunningCluster cluster = create();
        try (cluster) {
            TutorialIT.send(cluster, "first", Caller.CSV, HEADER + "0,al,1");
            cluster.publish(0);
            Launch.start(directory, "backup", backup, "--url", "http://127.0.0.1:" + cluster.port())
                    .output();
        }

        assertThat(Launch.start(directory, "cluster", "--data", "data", "--param", "range=turned")
                        .failure())
                .contains(moved);
        try (RunningCluster renamed = cluster.resume("--param", "range=renamed")) {
            assertThat(renamed.get(0, "/v1/job").text()).contains("value.top");
        }

        JobPlan turned = JobPlan.of(new FaultyJob(), Map.of("range", "turned"));
        ColumnPlaces saved =
                new ColumnPlaces(new BackupFolder(backup).describe().columns());
        assertThatThrownBy(() -> saved.followedBy(ColumnPlaces.of(turned))).hasMessageContaining(moved);
    }

    @Test
    void aNewcomerWhoseJobDoesNotFitReplacesNoNode() throws IOException {
        try (RunningCluster cluster = create()) {
            RunningCluster.await(
                    "all copies",
                    () -> cluster.get(0, "/v1/nodes").json().get("settled").asBoolean());
            ProcessHandle old = cluster.process(2);
            // At 127.0.0.1 the cluster's command would start a newcomer itself.
            String step = Caller.toJson(Map.of("id", 2, "address", "localhost:" + FreePorts.forNodes(1)));
            String nodes = cluster.ask(0, node -> node.post("/v1/nodes/replace", step))
                    .json()
                    .get("nodes_option")
                    .asString();

            for (var misfit : Map.of("range=turned", "stored as column", "fault=store", "its stores")
                    .entrySet()) {
                assertThat(Launch.start(
                                        directory,
                                        "node",
                                        List.of("--id", 2, "--nodes", nodes, "--data", misfit.getKey()),
                                        List.of("--clock", "manual", "--memory", "1200m"),
                                        List.of("--job", JOB, "--jar", jar, "--param", misfit.getKey()))
                                .failure())
                        .contains(misfit.getValue());
            }

            cluster.ask(0, node -> node.send(node.request("/v1/nodes/cancel").POST(BodyPublishers.noBody())))
                    .text();
            assertThat(old.isAlive()).isTrue();
        }
    }

    @Test
    void aColumnsFormerNameOutlastsABackupAndItsRestore() throws IOException {
        Path backup = directory.resolve("backup");
        RunningCluster cluster = create();
        try (cluster) {
            TutorialIT.send(cluster, "first", Caller.CSV, HEADER + "0,al,1");
            cluster.publish(0);
        }
        try (RunningCluster renamed = cluster.resume("--param", "range=renamed")) {
            Launch.start(directory, "backup", backup, "--url", "http://127.0.0.1:" + renamed.port())
                    .output();
        }

        Path other = Files.createDirectory(directory.resolve("other"));
        try (RunningCluster restored =
                RunningCluster.create(other, 1, "--for-backup", backup.toString(), "--jar", jar.toString())) {
            Launch.start(directory, "restore", backup, "--url", "http://127.0.0.1:" + restored.port())
                    .output();

            assertThat(restored.get(0, "/v1/backup").text()).contains("value.top", "value.high");
        }
    }

    @Test
    void oneNodeThatRefusesToStartStopsTheCommand() throws IOException {
        Files.createFile(Files.createDirectory(directory.resolve("data")).resolve("node-1"));

        assertThat(Launch.start(
                                directory,
                                "cluster",
                                List.of("--data", "data", "--nodes", NODES, "--port", FreePorts.forNodes(NODES)))
                        .failure())
                .containsPattern("The cluster did not start: node 1 .*\\n.*node-1");
    }

    @Test
    void aRunOverAFileNamesTheCause() throws IOException {
        assertThat(run("al,1", "--param", "fault=definition")).contains("Cannot start", "Not defined yet");
        assertThat(run("unlinked,1")).contains("demo/Validator");
        assertThat(run("al," + FaultyJob.UNREADABLE)).contains("balances", "A negative balance");
    }

    private String run(String row, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("deposits.csv"), "account,amount\n" + row + "\n");
        return Launch.start(directory, "run", JOB, file, "--jar", jar, List.of(options))
                .failure();
    }

    private RunningCluster create() throws IOException {
        return RunningCluster.create(directory, NODES, "--clock", "manual", "--job", JOB, "--jar", jar.toString());
    }

    private static String blocker(RunningCluster cluster) {
        return cluster.get(0, "/v1/status").json().get("blocked_by").asString();
    }
}
