package dev.windlass.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.cli.remote.ingest.sending.KnownLinks;
import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.Exits;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a second {@code ingest} adds, and what it does not. */
@Timeout(300)
class IngestAgainIT {
    @TempDir
    private Path folder;

    @Test
    void aVerdictShowsNoDeniedId() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            run(cluster, "deny-list", "--add", "secret:1", "--add-prefix", "secret-range:");
            cluster.ask(
                    0,
                    node -> node.send(node.request("/v1/links")
                            .headers("Content-Type", "text/csv", "Idempotency-Key", "k", "Windlass-Turn", "1")
                            .POST(BodyPublishers.ofString("secret:1,1,0\nsecret-range:1,1,0\n"))));

            assertThat(cluster.ask(0, node -> node.get("/v1/keys/k/verdict")).text())
                    .contains("denied_accounts", "denied_prefixes")
                    .doesNotContain("secret");
        }
    }

    @Test
    void linksThatAreNoLongerDeniedGoInOnceHoweverTheFilesAreNamed() throws IOException {
        String first = write("a.csv", "src,dst,time\na,ip:10.1,0\nb,ip:104.1,0\nc,ip:192.1,0\n");
        String second = write("b.csv", "src,dst,time\nd,e,0\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            run(cluster, "deny-list", "--add-prefix", "ip:10");
            assertThat(run(cluster, "ingest", first, second, "--keep-open").out())
                    .contains("2 accepted, 2 refused");
            run(cluster, "deny-list", "--remove-prefix", "ip:10", "--add-prefix", "ip:10.");

            CommandRun again = run(cluster, "ingest", first, second, "--keep-open");
            CommandRun third = run(cluster, "ingest", first, folder + "/./b.csv");

            assertThat(again.err()).contains("1 denied by the prefix 'ip:10.'");
            assertThat(third.out()).isEqualTo(again.out()).contains("3 accepted, 1 refused");
            assertThat(run(cluster, "links").out().lines().skip(1))
                    .containsExactlyInAnyOrder("b,ip:104.1,0,", "c,ip:192.1,0,", "d,e,0,");
        }
    }

    @Test
    void lateLinksAreRestampedOnceButNotThoseThatABackupMayHold() throws IOException {
        String first = write("a.csv", "src,dst,time\nann,bob,0\n");
        String second = write("b.csv", "src,dst,time\ncy,dee,5\nhub,eve,6\n");
        String third = write("c.csv", "src,dst,time\nann,bob,0\nfay,gus,120000\n");
        String backup = folder.resolve("backup").toString();
        try (RunningCluster cluster =
                RunningCluster.create(Files.createDirectory(folder.resolve("old")), 1, "--clock", "manual")) {
            run(cluster, "deny-list", "--add", "hub");
            run(cluster, "ingest", first);
            assertThat(run(cluster, "ingest", first, "--late", "restamp").err()).doesNotContain("were late");
            assertThat(run(cluster, "ingest", second).out()).contains("0 accepted, 2 refused");
            assertThat(run(cluster, "ingest", second, "--late", "restamp", "--keep-open")
                            .err())
                    .contains("1 of them were late");
            run(cluster, "deny-list", "--remove", "hub");
            run(cluster, "ingest", second);
            for (int again = 0; again < 2; again++) {
                assertThat(run(cluster, "ingest", second, "--late", "restamp", "--keep-open")
                                .out())
                        .contains("2 accepted");
            }

            cluster.publish(1);
            assertThat(run(cluster, "links").out().lines().skip(1))
                    .containsExactlyInAnyOrder("cy,dee,60000,", "hub,eve,60000,");
            run(cluster, "backup", backup);
        }
        try (RunningCluster cluster =
                RunningCluster.create(Files.createDirectory(folder.resolve("new")), 1, "--for-backup", backup)) {
            run(cluster, "restore", backup);
            cluster.publish(2);

            assertThat(run(cluster, "ingest", third, "--late", "restamp").out()).contains("1 accepted, 1 refused");

            cluster.publish(3);
            assertThat(run(cluster, "links").out().lines().skip(1)).containsExactly("fay,gus,180000,");
        }
    }

    @Test
    void aChangedFileHasOnlyItsNewLinksRestamped() throws IOException {
        String many =
                IntStream.range(0, 1_000).mapToObj(row -> row + ",hub,7\n").collect(joining());
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual", "--keep-links", "2")) {
            run(cluster, "ingest", write("a.csv", "src,dst,time\nann,bob,1\n"));
            String grown = write("a.csv", "src,dst,time\nann,bob,1\n" + many);
            assertThat(run(cluster, "ingest", grown, "--late", "restamp", "--keep-open")
                            .err())
                    .contains("1000 of them were late");
            String edited = write("b.csv", "src,dst,time\nann,bob,2\n" + many + "bob,ann,1\n");
            assertThat(run(cluster, "ingest", edited, "--late", "restamp", "--keep-open")
                            .out())
                    .contains("1002 accepted");
            cluster.publish(1);
            assertThat(run(cluster, "links").out().lines().skip(1))
                    .hasSize(1_001)
                    .doesNotHaveDuplicates();

            // The links of the first windows have expired by now. Only the restamped ones are still known.
            cluster.publish(9);
            RunningCluster.await(
                    "the expiry", () -> cluster.get(0, "/v1/windows/0/links").status() == 410);
            String later = write("c.csv", "src,dst,time\nann,bob,1\nann,bob,2\ncy,dee,120000\n");
            assertThat(run(cluster, "ingest", later, "--late", "restamp").out()).contains("2 accepted, 1 refused");
            cluster.publish(10);
            assertThat(run(cluster, "links").out().lines().skip(1)).containsExactly("cy,dee,600000,");
        }
    }

    @Test
    void anExpiredWindowsRowIsRestampedOnlyIfNoSenderHadBegunByThen() throws IOException {
        String file = write("a.csv", "src,dst,time\n1,2,5\n3,4,180000\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual", "--keep", "2");
                WindlassClient other = new WindlassClient(URI.create(urlOf(cluster)))) {
            var _ = other.send(Batch.ofIntegers("other", new long[] {3, 4, 180_000}));
            cluster.publish(9);
            RunningCluster.await(
                    "the expiry", () -> cluster.get(0, "/v1/windows/3").status() == 410);

            CommandRun ingest = run(cluster, "ingest", file, "--late", "restamp");

            assertThat(ingest.out()).contains("1 accepted, 1 refused");
            assertThat(ingest.err()).contains("line 3: late: its window may have it already");
            cluster.publish(10);
            assertThat(run(cluster, "links").out().lines().skip(1)).containsExactly("1,2,600000,");
        }
    }

    @Test
    void aRestampedLinkThatHasExpiredIsNotBlamedOnALaterRange() throws IOException {
        String file = write("a.csv", "src,dst,time\nann,bob,5\n");
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--expire", "*=2m", "--expire-every", "1m")) {
            cluster.publish(0);
            assertThat(run(cluster, "ingest", file, "--late", "restamp").err()).contains("1 of them were late");
            long window = 2;
            while (run(cluster, "path", "ann", "bob").exitCode() == 0) {
                cluster.publish(window++);
            }
            run(cluster, "retract", "--seen-from", "120000", "--seen-to", "180000");

            CommandRun again = run(cluster, "ingest", file, "--late", "restamp");

            assertThat(again.out()).contains("1 accepted");
            assertThat(again.err()).doesNotContain("were late");
        }
    }

    @Test
    void aLinkThatWasDeniedInTheLastRequestOfARunIsRestampedByTheNext() throws IOException {
        String file = write("a.csv", "src,dst,time\n1,2,5\n3,4,6\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual");
                WindlassClient died = new WindlassClient(URI.create(urlOf(cluster)))) {
            cluster.publish(0);
            run(cluster, "deny-list", "--add", "3");
            long[] hashes = {KnownLinks.hashOf("1", "2", 5, ""), KnownLinks.hashOf("3", "4", 6, "")};
            Batch last = Batch.ofIntegers("restamped-0-0", new long[] {1, 2, 5, 3, 4, 6});
            assertThat(died.send(last.restamping().inTurn(KnownLinks.listing(hashes, 60_000)))
                            .accepted())
                    .isOne();
            run(cluster, "deny-list", "--remove", "3");

            assertThat(run(cluster, "ingest", file, "--late", "restamp").out()).contains("2 accepted");

            cluster.publish(1);
            assertThat(run(cluster, "links").out().lines().skip(1))
                    .containsExactlyInAnyOrder("1,2,60000,", "3,4,60000,");
        }
    }

    @Test
    void aLinkThatASecondRunAddedIsNotCalledDeniedByAThird() throws IOException {
        String file = write("a.csv", "src,dst,time\nann,bob,0\nhub,cy,0\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            for (String change : new String[] {"--add", "--remove"}) {
                run(cluster, "deny-list", change, "hub");
                run(cluster, "ingest", file, "--keep-open");
            }
            run(cluster, "deny-list", "--add", "hub");

            String counts = run(cluster, "ingest", file).out();

            assertThat(run(cluster, "links").out().lines().skip(1))
                    .containsExactlyInAnyOrder("ann,bob,0,", "hub,cy,0,");
            assertThat(counts).as("what the third run reports").contains("2 accepted");
        }
    }

    @Test
    void aBatchThatAddedNothingIsJudgedAgainAndItsKeyLasts() throws IOException {
        String file = write("a.csv", "src,dst,time\nhub,cy,0\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            run(cluster, "deny-list", "--add", "hub");
            for (int refused = 0; refused < 2; refused++) {
                assertThat(run(cluster, "ingest", file, "--keep-open").out()).contains("0 accepted, 1 refused");
            }
            run(cluster, "deny-list", "--remove", "hub");

            for (int accepted = 0; accepted < 3; accepted++) {
                assertThat(run(cluster, "ingest", file).out()).contains("1 accepted");
            }
            assertThat(run(cluster, "links").out().lines().skip(1)).containsExactly("hub,cy,0,");
        }
    }

    @Test
    void aJobsRecordThatIsNoLongerInTheFutureGoesInOnce() throws IOException {
        long now = System.currentTimeMillis();
        long ahead = now + Duration.ofDays(30).toMillis();
        String file = write("a.csv", "src,dst,time\n1,2," + (now - 60_000) + "\n2,3," + ahead + "\n");
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            assertThat(run(cluster, "ingest", file, "--keep-open").out()).contains("1 accepted, 1 refused");
            run(cluster, "watermark", Long.toString(ahead - 60_000));

            for (int again = 0; again < 2; again++) {
                assertThat(run(cluster, "ingest", file, "--keep-open").out()).contains("2 accepted");
            }

            run(cluster, "watermark", Long.toString(ahead + 60_000));
            assertThat(cluster.get(0, "/v1/windows/" + ahead / 60_000 + "?wait=60s")
                            .json()
                            .get("links")
                            .asLong())
                    .isOne();
        }
    }

    /** The first file is sent again while the record's window is open, or with restamping once that has closed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobsRecordThatWasThenSentAloneDoesNotGoInFromItsFirstFileToo(boolean restamps) throws IOException {
        long now = System.currentTimeMillis();
        long ahead = now + Duration.ofDays(30).toMillis();
        String far = "2,3," + ahead + "\n";
        String file = write("a.csv", "src,dst,time\n1,2," + (now - 60_000) + "\n" + far);
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            assertThat(run(cluster, "ingest", file, "--keep-open").out()).contains("1 accepted, 1 refused");
            run(cluster, "watermark", Long.toString(ahead - 60_000));
            String alone = write("far.csv", "src,dst,time\n" + far);
            assertThat(run(cluster, "ingest", alone, "--keep-open").out()).contains("1 accepted");
            run(cluster, "watermark", Long.toString(restamps ? ahead + 60_000 : ahead));

            CommandRun again = run(cluster, "ingest", file, "--keep-open", "--late", restamps ? "restamp" : "reject");

            assertThat(recordsFrom(ahead, cluster)).isOne();
            assertThat(again.err()).contains("may have held them");
        }
    }

    @Test
    void norDoesALateOneThatWasThenRestampedAlone() throws IOException {
        String late = "2,3,0\n";
        String file = write("a.csv", "src,dst,time\n4,5,60000\n" + late);
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            run(cluster, "watermark", "60000");
            assertThat(run(cluster, "ingest", file, "--keep-open").out()).contains("1 accepted, 1 refused");
            String alone = write("late.csv", "src,dst,time\n" + late);
            assertThat(run(cluster, "ingest", alone, "--keep-open", "--late", "restamp", "--as-new")
                            .out())
                    .contains("1 accepted");

            run(cluster, "ingest", file, "--keep-open", "--late", "restamp");

            assertThat(recordsFrom(60_000, cluster)).isEqualTo(2);
        }
    }

    /** Closes the window of a time and the next, and counts their records. */
    private static long recordsFrom(long time, RunningCluster cluster) {
        run(cluster, "watermark", Long.toString(time + 120_000));
        return LongStream.of(time / 60_000, time / 60_000 + 1)
                .map(window -> cluster.get(0, "/v1/windows/" + window + "?wait=60s")
                        .json()
                        .get("links")
                        .asLong())
                .sum();
    }

    @Test
    void aJobsRecordsAreNeitherCountedTwiceNorLostInSilence() throws IOException {
        String rows = IntStream.range(0, 100_000)
                .mapToObj(row -> row % 50 + "," + row % 49 + ",0\n")
                .collect(joining("", "src,dst,time\n", ""));
        String file = write("a.csv", rows);
        String equal = write("b.csv", rows);
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            assertThat(run(cluster, "ingest", file, "--keep-open").exitCode()).isZero();
            assertThat(run(cluster, "ingest", folder + "/./a.csv", "--keep-open")
                            .exitCode())
                    .isZero();
            Files.writeString(Path.of(file), "7,8,0\n", APPEND);

            for (String other : new String[] {file, equal}) {
                CommandRun stopped = run(cluster, "ingest", other, "--keep-open");
                assertThat(stopped.exitCode()).isOne();
                assertThat(stopped.err()).contains("only the new rows", "--as-new");
            }
            assertThat(run(cluster, "ingest", equal, "--as-new", "--keep-open").exitCode())
                    .isZero();
            assertThat(run(cluster, "ingest", equal, "--as-new").exitCode()).isZero();

            assertThat(cluster.get(0, "/v1/windows/0").json().get("links").asLong())
                    .isEqualTo(200_000);

            String[] days = {"60000", "120000", "180000"};
            for (int day = 0; day < days.length; day++) {
                days[day] = write(day + ".csv", "src,dst,time\n1,2," + days[day] + "\n");
            }
            assertThat(run(cluster, "ingest", days[0], days[1], "--keep-open").exitCode())
                    .isZero();
            assertThat(run(cluster, "ingest", days[1], days[2]).err()).contains("--as-new");
            assertThat(run(cluster, "ingest", days[2]).exitCode()).isZero();
        }
    }

    @Test
    void aNodeThatDiesWhileTheFileIsReadIsNotTheOnlyOneTried() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 5, "--clock", "manual");
                Launch ingest = Launch.start(folder, "ingest", "-", "--patience=2m", "--url", urlOf(cluster))) {
            try (OutputStream input = ingest.process().getOutputStream()) {
                // This is more than a pipe holds, so it returns only once the command is reading.
                input.write(("src,dst,time\n" + "1,2,0\n".repeat(100_000)).getBytes(UTF_8));
                input.flush();
                cluster.process(0).destroyForcibly();
            }

            assertThat(ingest.output()).contains("100000 accepted");
        }
    }

    @Test
    void goLiveWaitsForARunningIngest() throws Exception {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual");
                Launch ingest = Launch.start(folder, "ingest", "-", "--keep-open", "--url", urlOf(cluster))) {
            CompletableFuture<CommandRun> live;
            try (OutputStream input = ingest.process().getOutputStream()) {
                input.write(("src,dst,time\n" + "1,2,0\n".repeat(100_000)).getBytes(UTF_8));
                input.flush();
                live = CompletableFuture.supplyAsync(() -> run(cluster, "go-live"));
                assertThat(live).failsWithin(Duration.ofSeconds(3));
                assertThat(cluster.get(0, "/v1/status").text()).contains("\"clock\":\"manual\"");
            }

            assertThat(ingest.output()).contains("100000 accepted");
            assertThat(live.get().exitCode()).isZero();
        }
    }

    @Test
    void goLiveWaitsForAWriterThatIsAboutToMove() throws Exception {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual");
                WindlassClient client = new WindlassClient(URI.create(urlOf(cluster)))) {
            run(cluster, "ingest", write("a.csv", "src,dst,time\n1,2,0\n"));
            var _ = client.writers().mark("source", 60_000, Duration.ofMinutes(5));
            var live = CompletableFuture.supplyAsync(() -> run(cluster, "go-live"));

            assertThat(live).failsWithin(Duration.ofMillis(2_500));
            client.writers().end("source");

            assertThat(live.get().exitCode()).isZero();
        }
    }

    @Test
    void aSwitchOfTheClockOverHttpCostsARunningIngestNothing() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual");
                Launch ingest = Launch.start(folder, "ingest", "-", "--keep-open", "--url", urlOf(cluster))) {
            try (OutputStream input = ingest.process().getOutputStream()) {
                input.write(("src,dst,time\n" + "1,2,0\n".repeat(100_000)).getBytes(UTF_8));
                input.flush();
                cluster.node(0).post("/v1/clock", "{\"mode\": \"wall\"}");
                RunningCluster.await("the wall clock's first look at window 0", () -> {
                    var status = cluster.get(0, "/v1/status").json();
                    return status.hasNonNull("awaited_writer") || status.hasNonNull("published");
                });
            }

            assertThat(Exits.await(ingest.process()))
                    .as("history that was under way at the switch")
                    .isZero();
        }
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }

    private static String urlOf(RunningCluster cluster) {
        return "http://127.0.0.1:" + cluster.port();
    }

    private static CommandRun run(RunningCluster cluster, String... words) {
        return CommandRun.of(Stream.concat(Stream.of(words), Stream.of("--url", urlOf(cluster)))
                .toArray(String[]::new));
    }
}
