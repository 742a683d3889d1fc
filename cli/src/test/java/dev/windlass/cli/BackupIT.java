package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.backup.Partitions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up real clusters, and restores them onto other numbers of nodes. */
class BackupIT {
    private static final int WINDOW_MILLIS = 1_000;
    private static final int ACCOUNTS = 30_000;
    private static final Path SAMPLE = Launch.LAUNCHER.resolveSibling("cli/src/test/resources/backups/format-1");

    @TempDir
    private Path directory;

    @Test
    void fiveNodesWithOneKilledBecomeThree() throws IOException, InterruptedException {
        List<String> original;
        List<String> afterwards;
        try (RunningCluster five = create("five", 5, "--clock", "manual", "--window", "1s")) {
            IntStream.range(0, 3).forEach(window -> publish(five, window, ""));
            five.ask(0, node -> node.post("/v1/watchlists/cards/add", accounts("7", "card:7")))
                    .text();
            // This list is too large to be stored in the backup's description.
            String large = Caller.toJson(Map.of(
                    "accounts",
                    IntStream.range(0, 10_000)
                            .mapToObj(id -> "x".repeat(120) + id)
                            .toList()));
            five.ask(0, node -> node.post("/v1/watchlists/large/add", large)).text();
            five.ask(
                            0,
                            node -> node.post(
                                    "/v1/deny-list/add", "{\"accounts\": [\"card:test\"], \"prefixes\": [\"ip:10.\"]}"))
                    .text();
            Launch backup = windlass(five, "backup", backup(), "--window", 1, "--parallel", 1);
            RunningCluster.await("a first partition", () -> Files.exists(backup().resolve("partition-00000.pages")));
            five.process(3).destroyForcibly();
            publish(five, 3, "");
            assertThat(backup.output()).contains("Backed up window 1");
            original = answers(five, 1, "");
            afterwards = sorted(five, "/v1/labels?window=2");
            assertThat(windlass(five, "restore", backup()).failure()).contains("holds windows up to 3");
        }

        try (RunningCluster three = create("three", 3, "--for-backup", backup().toString())) {
            assertThat(windlass(three, "restore", backup()).output()).contains("Restored window 1");
            assertThat(answers(three, 1, "")).isEqualTo(original);
            three.get(1, "/v1/accounts/7?window=0").problem(410, "no longer kept");
            three.get(2, "/v1/windows/1/links").problem(410, "no longer kept");
            assertThatListsAreNoLongerRestored(three);
            // The account was denied while window 3 was the first open one.
            assertThat(three.send(1, "denied", "card:test,1," + 3 * WINDOW_MILLIS)
                            .at("/rejected/0/reason")
                            .asString())
                    .isEqualTo("denied");
            publish(three, 2, "");
            assertThat(sorted(three, "/v1/labels")).isEqualTo(afterwards);
        }
    }

    @Test
    void oneNodeWithTextIdsBecomesFiveThatGoLive() throws IOException {
        String prefix = "карта:";
        List<String> original;
        try (RunningCluster one = create("one", 1, "--clock", "manual", "--window", "1s", "--grace", "2s")) {
            IntStream.range(0, 2).forEach(window -> publish(one, window, prefix));
            one.ask(0, node -> node.post("/v1/watchlists/cards/add", accounts(prefix + 7)))
                    .text();
            windlass(one, "backup", backup()).output();
            original = answers(one, 1, prefix);
        }

        try (RunningCluster five = create("five", 5, "--for-backup", backup().toString())) {
            Launch restore = windlass(five, "restore", backup());
            RunningCluster.await(
                    "the restore",
                    () -> !five.get(0, "/v1/watchlists")
                            .json()
                            .get("watchlists")
                            .isEmpty());
            five.process(1).destroyForcibly();
            restore.output();
            assertThat(answers(five, 1, prefix)).isEqualTo(original);

            List<String> labels = sorted(five, "/v1/labels");
            five.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}")).text();
            // Wait for a window of the present. One of the past may be published first, and would expire while its
            // labels are read.
            long present = System.currentTimeMillis() / 1_000;
            RunningCluster.await(
                    "the present",
                    () -> five.get(0, "/v1/status").json().path("published").asLong(0) >= present);
            assertThat(sorted(five, "/v1/labels")).isEqualTo(labels);
            RunningCluster.await("a live link to be published", () -> {
                long now = System.currentTimeMillis();
                five.send(0, "live-" + now, prefix + 19 + ",5," + now);
                return five.get(0, "/v1/accounts/" + Caller.escape(prefix + 1))
                        .text()
                        .contains("\"label\":\"5\"");
            });
        }
    }

    @Test
    void anotherJobIsRestoredOnlyIntoAClusterThatFits() throws IOException {
        List<String> hops;
        try (RunningCluster bfs = create("bfs", 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            assertThat(windlass(bfs, "backup", backup()).failure()).contains("No window is published yet");
            bfs.ask(0, node -> node.records("k", "time,src,dst\n0,1,2\n0,2,3\n0,4,5\n"))
                    .text();
            bfs.publish(0);
            windlass(bfs, "backup", backup()).output();
            assertThat(windlass(bfs, "backup", backup()).failure()).contains("never overwrites");
            hops = sorted(bfs, "/v1/stores/hops");
            assertThat(windlass(bfs, "restore", SAMPLE).failure())
                    .contains("job is contraction, and this cluster's is bfs", "--partitions 2");
        }
        try (RunningCluster two = create("two", 2, "--for-backup", backup().toString())) {
            windlass(two, "restore", backup()).output();
            assertThat(sorted(two, "/v1/stores/hops")).isEqualTo(hops).hasSizeGreaterThan(3);
        }
    }

    /** If this fails after a change of format, teach the code to read the old one. The sample is never written again. */
    @Test
    void aBackupOfFormat1IsRestoredAndOutlastsARestart() throws IOException {
        RunningCluster restored = create("sample", 1, "--for-backup", SAMPLE.toString());
        try (restored) {
            windlass(restored, "restore", SAMPLE).output();
        }
        try (RunningCluster cluster = restored.resume()) {
            assertThat(cluster.get(0, "/v1/windows/1/merges").rowsUnder("old_label,label,size"))
                    .containsExactlyInAnyOrder("20,7,4", "30,30,2", "31,30,2");
            cluster.send(0, "next", "é,card:9,120000");
            assertThat(cluster.publish(2).get("components").asInt()).isEqualTo(2);
            assertThat(cluster.get(0, "/v1/path?from=%C3%A9&to=20")
                            .json()
                            .get("links")
                            .findValuesAsString("time"))
                    .containsExactly("120000", "1000", "60001", "2000");

            Caller node = cluster.node(0);
            try (Stream<String> events = node.send(
                            node.request("/v1/watchlists/case/events?window=0"), BodyHandlers.ofLines())
                    .body()) {
                List<String> data = events.limit(20)
                        .filter(line -> line.startsWith("data:"))
                        .limit(2)
                        .toList();
                // A backup does not say which accounts had left the list before it.
                assertThat(data.getFirst()).isEqualTo("data: {\"from\":0,\"to\":1}");
                assertThat(data.getLast()).contains("\"window\":2", "\"size\":5", "\"previous_size\":4");
            }
        }
    }

    @Test
    void aRestoredClusterKnowsItsOriginalsClockAndGoesLiveWithoutPassingAKafkaGroup() throws IOException {
        String writer = "kafka-windlass-links." + "a".repeat(22);
        try (RunningCluster first = create("first", 1, "--window", "1s", "--grace", "0s");
                WindlassClient source = new WindlassClient(URI.create("http://127.0.0.1:" + first.port()))) {
            RunningCluster.await("a window", () -> source.status().published() != null);
            var _ = source.send(Batch.of("kafka-readers-0", List.of()).inTurn(new Turn(1, "group-/" + writer)));
            var _ = source.writers().mark(writer, 0, Duration.ofHours(1));
            windlass(first, "backup", backup()).output();
        }

        try (RunningCluster second = create("second", 1, "--for-backup", backup().toString());
                WindlassClient source = new WindlassClient(URI.create("http://127.0.0.1:" + second.port()))) {
            windlass(second, "restore", backup()).output();
            assertThat(second.get(0, "/v1/keys/kafka-live?of=backup")
                            .json()
                            .get("number")
                            .asInt())
                    .isOne();
            long lacked = (new BackupFolder(backup()).describe().window() + 1) * WINDOW_MILLIS;
            Path since = Files.writeString(
                    directory.resolve("since.csv"), "src,dst,time\na,b," + (lacked + WINDOW_MILLIS) + "\n");
            windlass(second, "ingest", since, "--keep-open").output();
            assertThat(second.get(0, "/v1/writers").text()).contains(writer);
            // Move the writer's mark forward. Going live is refused while a mark is over a minute old, which the
            // backup's may be on a slow machine.
            long reached = Math.max(lacked, System.currentTimeMillis() - 20 * WINDOW_MILLIS);
            if (reached > lacked) {
                var _ = source.writers().mark(writer, reached, Duration.ofHours(1));
            }
            second.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}"))
                    .text();

            assertThat(second.get(0, "/v1/writers").text()).contains(writer);

            assertThat(second.send(0, "replayed", "1,2," + reached)
                            .get("accepted")
                            .asInt())
                    .isOne();
        }
    }

    @Test
    void anUnfinishedRestoreLetsNoWindowCloseAndNoListChange() throws IOException, InterruptedException {
        BackupFolder files = new BackupFolder(SAMPLE);
        String description = new String(files.describe().toCompactJson(), UTF_8);
        String begin = "/v1/restore?backup=" + idOf(files);
        try (RunningCluster cluster = create("sample", 1, "--for-backup", SAMPLE.toString())) {
            cluster.ask(0, node -> node.post(begin, description)).text();

            cluster.ask(0, node -> node.watermark(600_000)).problem(409, "during a restore");
            cluster.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}"))
                    .problem(409, "during a restore");
            Caller caller = cluster.node(0);
            for (String change : List.of("watchlists/case/add", "watchlists/case/remove", "deny-list/remove")) {
                caller.post("/v1/" + change, accounts("7")).problem(503, "");
            }
            caller.post("/v1/watchlists/case/owner", "{\"owner\": \"al\"}").problem(503, "");
            caller.send(caller.request("/v1/watchlists/case").DELETE()).problem(503, "");

            windlass(cluster, "restore", SAMPLE).output();
            assertThat(cluster.send(0, "next", "1,2,120000").get("accepted").asInt())
                    .isOne();
            cluster.ask(0, node -> node.post("/v1/watchlists/case/add", accounts("7")))
                    .text();
        }
    }

    @Test
    void aSmallNodeRestoresItsOwnBackupOfManyListsOfShortIds() throws IOException {
        String list = Caller.toJson(
                Map.of("accounts", IntStream.range(0, 10_000).boxed().toList()));
        String lists;
        try (RunningCluster first = createSmall("first", "--clock", "manual")) {
            first.publish(0);
            IntStream.range(0, 14)
                    .forEach(name -> first.ask(0, node -> node.post("/v1/watchlists/w" + name + "/add", list))
                            .text());
            lists = first.get(0, "/v1/watchlists").text();
            windlass(first, "backup", backup()).output();
            first.get(0, "/v1/backup/watchlists/deleted").problem(404, "Leave it out");
        }

        try (RunningCluster second = createSmall("second", "--for-backup", backup().toString())) {
            windlass(second, "restore", backup()).output();
            assertThat(second.get(0, "/v1/watchlists").text()).isEqualTo(lists);
        }
    }

    private RunningCluster createSmall(String name, String option, String value) throws IOException {
        Path folder = Files.createDirectory(directory.resolve(name));
        return RunningCluster.createWith(
                Map.of("WINDLASS_JAVA_OPTS", ""), folder, 1, option, value, "--memory", "400m");
    }

    private void assertThatListsAreNoLongerRestored(RunningCluster cluster) throws IOException, InterruptedException {
        BackupFolder files = new BackupFolder(backup());
        long id = idOf(files);
        byte[] list = files.watchlist(0);
        cluster.ask(
                        0,
                        node -> node.send(node.request("/v1/restore/watchlists?backup=" + id)
                                .POST(BodyPublishers.ofByteArray(list))))
                .problem(409, "has finished");
    }

    private static long idOf(BackupFolder files) throws IOException, InterruptedException {
        return files.verify(new Partitions(1, "Checked", new PrintWriter(Writer.nullWriter())))
                .id();
    }

    private Path backup() {
        return directory.resolve("backup");
    }

    private RunningCluster create(String name, int nodes, String... options) throws IOException {
        return RunningCluster.create(Files.createDirectory(directory.resolve(name)), nodes, options);
    }

    private Launch windlass(RunningCluster cluster, Object... arguments) throws IOException {
        return Launch.start(directory, List.of(arguments), "--url", "http://127.0.0.1:" + cluster.port());
    }

    private static String accounts(String... ids) {
        return Caller.toJson(Map.of("accounts", List.of(ids)));
    }

    /** Sends the same links for the same window, among them a chain through the first accounts. */
    private static void publish(RunningCluster cluster, int window, String prefix) {
        SplittableRandom random = new SplittableRandom(window);
        String csv = IntStream.range(0, ACCOUNTS / 4)
                .mapToObj(link -> link < 20
                        ? prefix + link + "," + prefix + (link + 1)
                        : prefix + random.nextInt(ACCOUNTS) + "," + prefix + random.nextInt(ACCOUNTS))
                .map(ends -> ends + "," + (long) window * WINDOW_MILLIS + ",card")
                .collect(Collectors.joining("\n"));
        cluster.send(0, "window-" + window, csv);
        cluster.publish(window);
    }

    private static List<String> answers(RunningCluster cluster, int window, String prefix) {
        String first = Caller.escape(prefix + 1);
        List<String> answers = new ArrayList<>(sorted(cluster, "/v1/labels?window=" + window));
        answers.addAll(sorted(cluster, "/v1/windows/" + window + "/merges"));
        List.of(
                        "/v1/windows/latest?",
                        "/v1/accounts/" + first + "?",
                        "/v1/components?by=size&",
                        "/v1/components?by=growth&",
                        "/v1/components/" + first + "/members?limit=15&",
                        "/v1/components/" + first + "/history?",
                        "/v1/path?from=" + first + "&to=" + Caller.escape(prefix + 19) + "&")
                .forEach(path ->
                        answers.add(cluster.get(0, path + "window=" + window).text()));
        answers.add(cluster.get(0, "/v1/deny-list").text());
        answers.add(cluster.get(0, "/v1/watchlists/cards").text());
        answers.add(cluster.get(0, "/v1/watchlists").text());
        answers.add(cluster.get(0, "/v1/watchlists/large").response().body());
        return answers;
    }

    private static List<String> sorted(RunningCluster cluster, String path) {
        return cluster.get(0, path).text().lines().sorted().toList();
    }
}
