package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data folder, and restores the backup, that each release wrote with {@code scripts/store-sample}. If this fails
 * after a change of format, teach the code to read the old one. A released sample is never written again.
 */
class StoredFormatsIT {
    private static final Path RESOURCES = Launch.LAUNCHER.resolveSibling("cli/src/test/resources");

    static List<Path> samples() throws IOException {
        return DurableFiles.list(RESOURCES.resolve("stored"));
    }

    static List<Path> backups() throws IOException {
        return DurableFiles.list(RESOURCES.resolve("backups/releases"));
    }

    @ParameterizedTest
    @MethodSource("samples")
    void opensWholeAndGoesOn(Path sample, @TempDir Path directory) throws IOException, InterruptedException {
        unpack(sample, directory);

        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--secure")) {
            checkPublishedWindows(cluster);
            checkLists(cluster);
            assertThat(cluster.get(0, "/v1/tokens").text()).contains("{\"name\":\"analyst\",\"roles\":[\"read\"]");
            checkOpenWindow(cluster);
            checkRestored(cluster, false);
            checkClaimsAboutTime(cluster, sample);
            checkOwnLinks(cluster, sample);
            if (hasLinkStore(sample)) {
                checkCorrections(cluster);
                checkWhatWasWaiting(cluster);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("backups")
    void isRestoredAndGoesOnAfterARestart(Path backup, @TempDir Path directory) throws IOException {
        RunningCluster restored = RunningCluster.create(directory, 1, "--for-backup", backup.toString());
        try (restored) {
            Launch.start(directory, List.of("restore", backup), "--url", "http://127.0.0.1:" + restored.port())
                    .output();
        }
        try (RunningCluster cluster = restored.resume()) {
            checkLatestWindow(cluster);
            checkLists(cluster);
            cluster.send(0, "6", "30,31,300001\n");
            if (listsWriters(backup)) {
                checkThatTheWriterIsAwaited(cluster);
            }
            checkOpenWindow(cluster);
            checkRestored(cluster, true);
            checkClaimsAboutTime(cluster, backup);
            checkOwnLinks(cluster, backup);
            if (hasLinkStore(backup)) {
                checkCorrections(cluster);
            }
        }
    }

    static void unpack(Path sample, Path directory) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("tar", "-xzf", sample.toString(), "-C", directory.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    /** A node that is unsure of the cluster's progress names no open window, and tells of no restore. */
    private static void checkRestored(RunningCluster cluster, boolean expected) {
        RunningCluster.await("a status that is sure", () -> {
            var status = cluster.get(0, "/v1/status").json();
            boolean isSure = status.hasNonNull("first_open_window");
            if (isSure) {
                assertThat(status.get("restored").asBoolean()).isEqualTo(expected);
            }
            return isSure;
        });
    }

    private static void checkPublishedWindows(RunningCluster cluster) {
        checkLatestWindow(cluster);
        cluster.get(0, "/v1/accounts/7?window=0").problem(410, "0");
        assertThat(cluster.get(0, "/v1/accounts/7?window=2").text()).contains("\"label\":\"7\",\"size\":2");
        assertThat(cluster.get(0, "/v1/accounts/7?window=3").text()).contains("\"label\":\"3\",\"size\":3");
        assertThat(cluster.get(0, "/v1/windows/3/links").rowsUnder("src,dst,time,kind"))
                .containsExactlyInAnyOrder("card:9,3,180000,card", "é,é,180001,");
    }

    private static void checkLatestWindow(RunningCluster cluster) {
        assertThat(cluster.get(0, "/v1/windows/latest").text())
                .contains("\"window\":4,", "\"links\":2,", "\"accounts\":4006,")
                .containsPattern("\"components\":3[,}]");
        assertThat(cluster.get(0, "/v1/windows/4/merges").rowsUnder("old_label,label,size"))
                .containsExactlyInAnyOrder("20,3,5", "21,3,5");
        assertThat(cluster.get(0, "/v1/components/1000/members?limit=5000")
                        .json()
                        .get("members"))
                .hasSize(4_000);
    }

    private static void checkLists(RunningCluster cluster) {
        assertThat(cluster.get(0, "/v1/deny-list").text()).contains("[\"junk\"]");
        assertThat(cluster.get(0, "/v1/watchlists/case").text()).contains("[\"7\"]");
    }

    /** Window 5 held two accepted links when the node was killed. */
    private static void checkOpenWindow(RunningCluster cluster) {
        assertThat(cluster.send(0, "5", "3,-5,300000,device\n").get("accepted").asInt())
                .isOne();
        assertThat(cluster.publish(5).get("links").asInt())
                .as("the repeated key adds nothing")
                .isEqualTo(2);

        List<String> labels = new ArrayList<>(List.of("é,é", "30,30", "31,30"));
        List.of("-5", "3", "7", "20", "21", "card:9").forEach(account -> labels.add(account + ",-5"));
        IntStream.range(1_000, 5_000).forEach(account -> labels.add(account + ",1000"));
        assertThat(cluster.get(0, "/v1/labels").rowsUnder("account,label")).containsExactlyInAnyOrderElementsOf(labels);
        assertThat(cluster.get(0, "/v1/path?from=-5&to=20").json().get("links").findValuesAsString("time"))
                .containsExactly("300000", "180000", "1000", "240001", "240000");
    }

    /** The link store came in 0.5.0, with retractions, tags and writers. */
    private static boolean hasLinkStore(Path sample) {
        return !sample.getFileName().toString().matches("0\\.[1-4]\\..*");
    }

    /** From 0.7.0 on, a backup names the writers that a replay waits for. */
    private static boolean listsWriters(Path backup) {
        return !backup.getFileName().toString().matches("0\\.[1-6]\\..*");
    }

    /** That writer's mark then closes window 5, so the window's last batch goes first. */
    private static void checkThatTheWriterIsAwaited(RunningCluster cluster) {
        cluster.ask(0, node -> node.watermark(360_000)).problem(409, "'feed'");
        assertThat(cluster.send(0, "5", "3,-5,300000,device\n").get("accepted").asInt())
                .isOne();
        assertThat(cluster.ask(0, node -> node.post("/v1/writers/feed", "{\"mark\": 360000}"))
                        .status())
                .isEqualTo(200);
    }

    private static void checkCorrections(RunningCluster cluster) {
        assertThat(cluster.get(0, "/v1/accounts/7").text()).contains("\"fraud\":1");
        assertThat(cluster.get(0, "/v1/accounts/1000").text()).contains("\"fraud\":2");
        assertThat(cluster.get(0, "/v1/accounts/1003/links").json().findValuesAsString("kind"))
                .containsExactly("");
        assertThat(cluster.get(0, "/v1/retractions").text()).contains("\"applied\"", "\"1003-1004\"");
    }

    /** Checks what the sample had that was not published yet. A backup holds one published window, and so none of this. */
    private static void checkWhatWasWaiting(RunningCluster cluster) {
        assertThat(cluster.get(0, "/v1/writers").text()).contains("\"feed\"");
        assertThat(cluster.get(0, "/v1/accounts/1001/links").text()).contains("\"device\"");
        assertThat(cluster.publish(6).get("retractions").asInt()).isOne();
        assertThat(cluster.get(0, "/v1/accounts/1001/links").json().findValuesAsString("kind"))
                .containsExactly("");
        assertThat(cluster.get(0, "/v1/accounts/123e4567-e89b-42d3-a456-426614174000")
                        .text())
                .contains("\"label\":\"-5\"");
    }

    /** The accounts 30 and 31 are new in window 5, which this release publishes. */
    private static void checkOwnLinks(RunningCluster cluster, Path sample) {
        boolean complete = hasLinkStore(sample);
        assertThat(cluster.get(0, "/v1/accounts/30/links").text())
                .contains("\"dst\":\"31\",\"kind\":\"\",\"time\":300001,", "\"complete\":" + complete);
        Caller.Answer before = cluster.get(0, "/v1/accounts/20/links?window=4");
        assertThat(before.text()).contains("\"complete\":" + complete);
        assertThat(before.json().get("links").isEmpty()).isNotEqualTo(complete);
        for (String search : List.of("/v1/near?account=30", "/v1/path?from=3&to=20&shortest=true&window=4")) {
            assertThat(cluster.get(0, search).status()).isEqualTo(complete ? 200 : 409);
        }
    }

    /** Releases before 0.3.0 did not keep the links that joined. Window 5 is published by this release. */
    private static void checkClaimsAboutTime(RunningCluster cluster, Path sample) {
        boolean earliest = !sample.getFileName().toString().matches("0\\.[12]\\..*");
        assertThat(cluster.get(0, "/v1/path?from=-5&to=20").text()).contains("\"earliest\":" + earliest);
        Caller.Answer history = cluster.get(0, "/v1/components/3/history");
        assertThat(history.text()).contains("\"more\":false,\"earliest\":" + earliest);
        assertThat(history.json().findValuesAsString("time"))
                .containsExactly("300000", "240001", "240000", "180000", "1000");
        assertThat(cluster.get(0, "/v1/components/3/history?limit=1").text())
                .contains("\"more\":true,\"earliest\":true");
        assertThat(cluster.get(0, "/v1/path?from=30&to=31").text()).contains("\"earliest\":true");
        assertThat(cluster.get(0, "/v1/components/30/history").text()).contains("\"earliest\":true");
    }
}
