package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.Exits;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings that may change between starts change nothing about the windows before. */
@Timeout(600)
class ChangedSettingsIT {
    private static final int LAST = 138;

    @TempDir
    Path directory;

    @Test
    void whatHasExpiredStaysExpiredWhenMoreIsToBeKept() throws IOException {
        RunningCluster first = RunningCluster.create(
                directory, 1, "--clock", "manual", "--partitions", "2", "--keep", "10", "--keep-links", "2");
        try (first) {
            first.ask(0, node -> node.post("/v1/watchlists/w/add", "{\"accounts\": [\"0\"]}"))
                    .text();
            for (int window = 0; window <= LAST; window++) {
                first.send(0, "k" + window, "0,%d,%d\n".formatted(window + 1, window * 60_000));
                first.publish(window);
            }
        }

        try (RunningCluster cluster = first.resume("--keep", "1000", "--keep-links", "1000")) {
            for (String read : List.of("/v1/windows/%d", "/v1/accounts/0?window=%d", "/v1/events?window=%d")) {
                assertThat(statusOf(cluster, read.formatted(LAST - 10)))
                        .as(read)
                        .isEqualTo(410);
                assertThat(statusOf(cluster, read.formatted(LAST - 9))).as(read).isEqualTo(200);
            }
            for (String read : List.of("/v1/windows/%d/links", "/v1/windows/%d/busiest")) {
                cluster.get(0, read.formatted(LAST - 2)).problem(410, "The raw links of window " + (LAST - 2));
                assertThat(cluster.get(0, read.formatted(LAST - 1)).text()).contains(Integer.toString(LAST));
            }
            Caller node = cluster.node(0);
            try (Stream<String> lines = node.send(
                            node.request("/v1/watchlists/w/events?window=1"), BodyHandlers.ofLines())
                    .body()) {
                assertThat(lines.filter(line -> line.startsWith("data:")).findFirst())
                        .contains("data: {\"from\":1,\"to\":%d}".formatted(LAST - 9));
            }

            cluster.publish(LAST + 50);
            assertThat(statusOf(cluster, "/v1/accounts/0?window=" + (LAST - 9))).isEqualTo(200);
        }
    }

    @Test
    void aLinkStoreThatIsOffStaysOffAndLacksTheEarlierLinksOnceItIsOn() throws IOException {
        RunningCluster first = RunningCluster.create(directory, 1, "--clock", "manual", "--link-store", "off");
        try (first) {
            first.send(0, "a", "1,2,0\n");
            first.publish(0);
        }
        try (RunningCluster cluster = first.resume()) {
            cluster.get(0, "/v1/accounts/1/links").problem(409, "--link-store off");
        }

        try (RunningCluster cluster = first.resume("--link-store", "on", "--expire=*=1ms", "--expire-every=1m")) {
            cluster.ask(0, node -> node.post("/v1/retractions", "{\"accounts\": [1]}"))
                    .problem(409, "before it had a link store");
            cluster.send(0, "b", "1,3,60000\n");
            cluster.publish(1);

            Caller.Answer links = cluster.get(0, "/v1/accounts/1/links");
            assertThat(links.json().findValuesAsString("dst")).containsExactly("3");
            assertThat(links.json().get("complete").asBoolean()).isFalse();

            assertThat(cluster.publish(5).get("components").asInt()).isOne();
            assertThat(cluster.get(0, "/v1/retractions").json().findValuesAsString("state"))
                    .containsOnly("failed");
        }
    }

    @Test
    void aPublishedWindowStaysDueWhenItWas() throws IOException {
        List<String> windows;
        List<String> before;
        RunningCluster first = RunningCluster.create(directory, 1, "--window", "1s", "--grace", "2s");
        try (first) {
            long open =
                    first.get(0, "/v1/status").json().get("first_open_window").asLong();
            windows = LongStream.range(open, open + 3)
                    .mapToObj(window -> "/v1/windows/" + window + "?wait=1m")
                    .toList();
            before = windows.stream().map(path -> first.get(0, path).text()).toList();
        }

        for (String grace : List.of("30s", "100ms")) {
            try (RunningCluster cluster = first.resume("--grace", grace)) {
                assertThat(windows.stream().map(path -> cluster.get(0, path).text()))
                        .isEqualTo(before);
            }
        }
    }

    @Test
    void linksExpireSoonerOnlyOnceEveryNodeWasToldSo() throws IOException {
        List<Process> restarted = new ArrayList<>();
        RunningCluster first = RunningCluster.create(
                directory, 3, "--clock=manual", "--partitions=1", "--expire=*=90d", "--expire-every=1m");
        int window = 0;
        try (first) {
            first.send(0, "old", "1,2,0\n");
            for (int node = 0; node < 3; node++) {
                List<String> command = first.entry(node)
                        .get("command")
                        .valueStream()
                        .map(word -> word.asString().replace("=7776000000", "=60000"))
                        .toList();
                ProcessHandle old = first.process(node);
                old.destroyForcibly();
                Exits.await(old);
                restarted.add(new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(Redirect.DISCARD)
                        .start());
                first.send(node, "k" + node, "8,9,%d\n".formatted((window + 1) * 60_000));
                for (int end = window + 6; window < end; ) {
                    first.publish(++window);
                }

                assertThat(first.get(0, "/v1/retractions")
                                .json()
                                .get("retractions")
                                .isEmpty())
                        .isEqualTo(node < 2);
                assertThat(first.get(0, "/v1/status").text().contains("started with --expire *=1m"))
                        .isEqualTo(node < 2);
            }
        } finally {
            restarted.forEach(Process::destroyForcibly);
        }

        try (RunningCluster cluster = first.resume()) {
            assertThat(cluster.get(0, "/v1/backup")
                            .json()
                            .at("/parameters/expire")
                            .asString())
                    .isEqualTo("%2A=60000");
        }
    }

    /** The nodes leave out a default unless it was named, so {@code never} needs more than its value remembered. */
    @ParameterizedTest
    @CsvSource({"*=90d, %2A=7776000000", "never, ''"})
    void theOptionsOfARunThatWasStoppedBeforeItWasReadyHoldInTheNext(String given, String expected) throws IOException {
        RunningCluster first = RunningCluster.create(directory, 1, "--clock=manual", "--partitions=1", "--expire=*=3m");
        first.close();
        assertThat(first.resumeUntilItSays("resuming", Map.of(), "--expire=" + given))
                .contains("resuming");

        try (RunningCluster cluster = first.resume()) {
            cluster.publish(0);
            assertThat(cluster.get(0, "/v1/backup")
                            .json()
                            .at("/parameters/expire")
                            .asString(""))
                    .isEqualTo(expected);
        }
    }

    @Test
    void aRestoreBringsTheSettingsThatTheNewClusterWasNotGiven() throws IOException {
        Path backup = directory.resolve("backup");
        try (RunningCluster cluster = RunningCluster.create(
                directory, 1, "--clock=manual", "--allow-id=null", "--keep=9000", "--future-windows=20")) {
            cluster.publish(0);
            Launch.start(directory, "backup", backup, "--url", "http://127.0.0.1:" + cluster.port())
                    .output();
        }
        RunningCluster restored = RunningCluster.create(
                Files.createDirectory(directory.resolve("new")), 1, "--clock=manual", "--future-windows=8");
        try (restored) {
            Launch.start(directory, "restore", backup, "--url", "http://127.0.0.1:" + restored.port())
                    .output();
        }

        try (RunningCluster cluster = restored.resume()) {
            assertThat(cluster.send(0, "k", "null,bob,60000\n").get("accepted").asInt())
                    .isOne();
            assertThat(cluster.get(0, "/v1/backup").json().get("limits").toString())
                    .contains("\"--keep\":9000", "\"--future-windows\":8");
        }
    }

    /** Returns a request's HTTP status, without waiting for the end of a streamed body. */
    private static int statusOf(RunningCluster cluster, String path) {
        Caller node = cluster.node(0);
        int[] status = {0};
        RunningCluster.await("an answer", () -> {
            var reply = node.send(node.request(path), BodyHandlers.ofLines());
            reply.body().close();
            status[0] = reply.statusCode();
            return status[0] != 503;
        });
        return status[0];
    }
}
