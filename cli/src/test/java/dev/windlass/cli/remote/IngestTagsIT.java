package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.PastLookup;
import dev.windlass.client.Tag;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.knownbugs.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest --tags} gives accounts a tag from their own times on. */
@Timeout(300)
class IngestTagsIT {
    private static final long MINUTE = 60_000;
    private static final long START = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();
    private static final int WINDOWS = 2_500;
    private static final int PAIRS = 3_000;

    @TempDir
    Path folder;

    private String url = "";

    @Test
    void eachAccountHasItsTagFromTheWindowOfItsTime() throws IOException {
        Random random = new Random(1);
        long[] linked = random.longs(PAIRS, START, START + WINDOWS * MINUTE).toArray();
        // Some tags are dated before their accounts' links, and some after the last link of all.
        long[] tagged =
                random.longs(PAIRS, START, START + (WINDOWS + 300) * MINUTE).toArray();
        String links = file("payer,card,at\n", IntStream.range(0, PAIRS).mapToObj(n -> n + "," + n + "," + linked[n]));
        String fraud = file(
                "time,account\n",
                IntStream.range(0, PAIRS).mapToObj(n -> Instant.ofEpochMilli(tagged[n]) + ",card:" + n));
        String[] ingest = {
            "ingest", links, "--link=payer,card", "--time=at", "--id-prefix=card=card:", "--tags=fraud=" + fraud
        };

        try (RunningCluster cluster = start("--clock", "manual", "--keep", "5000");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            CommandRun run = run(ingest);

            assertThat(run.exitCode()).as(run.err()).isZero();
            assertThat(run.out()).contains("3000 accepted", "Tag fraud: 3001 rows read: 3000 accepted");
            assertThat(run.err()).doesNotContain("count from window");
            List<PastLookup.Query> queries = new ArrayList<>();
            for (int n = 0; n < PAIRS; n++) {
                long first = Math.max(linked[n], tagged[n]) / MINUTE * MINUTE;
                queries.add(new PastLookup.Query(Integer.toString(n), Math.max(first, START + MINUTE)));
                queries.add(new PastLookup.Query(Integer.toString(n), first + MINUTE));
            }
            List<PastLookup> found = client.lookupEach(queries);
            for (int at = 0; at < found.size(); at++) {
                boolean has = queries.get(at).before() > Math.max(linked[at / 2], tagged[at / 2]);
                assertThat(found.get(at).tags())
                        .as("%s", queries.get(at))
                        .isEqualTo(has ? Map.of("fraud", 1L) : Map.of());
            }

            long removed = client.tag("fraud").remove(List.of("card:7"));
            assertThat(run(ingest).out()).isEqualTo(run.out());
            cluster.publish(removed);
            assertThat(client.latest().account("7").orElseThrow().tags()).isEmpty();
        }
    }

    @Test
    void aRowThatCannotHaveItsOwnWindowIsReported() throws IOException {
        String links = file(
                "src,dst,time\n",
                IntStream.range(0, 200).mapToObj(n -> "a" + n + ",b" + n + "," + (START + n * MINUTE)));
        String none = file("src,dst,time\n", Stream.empty());
        String late = file("account,time\n", Stream.of("a1,2024-01-01 00:05", "NULL,2024-01-01 00:05"));
        String stray = file("account,time\n", Stream.of("a2,2024-01-01 00:05", "a3,2025-01-01 00:05"));

        try (RunningCluster cluster = start("--clock", "manual");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            CommandRun first = run("ingest", links, "--tags=stray=" + stray);
            assertThat(first.exitCode()).isEqualTo(3);
            assertThat(first.err()).contains("line 3: future: its time is far past the rest");

            CommandRun second = run("ingest", none, "--tags=late=" + late);
            long window = START / MINUTE + 200;
            assertThat(second.exitCode()).isEqualTo(3);
            assertThat(second.err()).contains("line 3: invalid", "1 rows of the tag late count from window " + window);
            assertThat(cluster.get(0, "/v1/accounts/a1?window=" + (window - 1))
                            .json()
                            .get("tags"))
                    .isEmpty();
            assertThat(client.window(window, Duration.ZERO)
                            .account("a1")
                            .orElseThrow()
                            .tags())
                    .isEqualTo(Map.of("late", 1L));
        }
    }

    @Test
    void aReplayBringsBackNoTagThatWasRemovedBeforeTheBackup() throws IOException {
        String backup = folder.resolve("backup").toString();
        String first = "a,b," + START;
        String tags = file("account,time\n", Stream.of("a,2024-01-01 00:00", "b,2024-01-01 00:05"));
        try (RunningCluster cluster = start("--clock", "manual");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            run(
                    "ingest",
                    file("src,dst,time\n", Stream.of(first)),
                    "--tags=fraud=" + file("account,time\n", Stream.of("a,2024-01-01 00:00")));
            cluster.publish(client.tag("fraud").remove(List.of("a")));
            assertThat(run("backup", backup).exitCode()).isZero();
        }

        folder = Files.createDirectory(folder.resolve("restored"));
        try (RunningCluster _ = start("--for-backup", backup);
                WindlassClient client = new WindlassClient(URI.create(url))) {
            assertThat(run("restore", backup).exitCode()).isZero();
            assertThat(run("replay").exitCode()).isZero();
            CommandRun replay = run("ingest", file("src,dst,time\n", Stream.of(first)), "--tags=fraud=" + tags);

            assertThat(replay.out()).contains("Tag fraud: 3 rows read: 1 accepted, 1 refused (1 late)");
            assertThat(client.latest().account("a").orElseThrow().tags()).isEqualTo(Map.of("fraud", 1L));
        }
    }

    @Test
    @KnownBug(fails = "the tag that the backup lacks")
    void aReplayTakesAnOldRowThatCameAfterTheBackup() throws IOException {
        String backup = folder.resolve("backup").toString();
        String option = "--tags=fraud=" + file("account,time\n", Stream.of("a1,2024-01-01 00:05"));
        try (RunningCluster _ = start("--clock", "manual")) {
            assertThat(run("ingest", pairsFrom(START)).exitCode()).isZero();
            assertThat(run("backup", backup).exitCode()).isZero();
            assertThat(run("ingest", option).exitCode()).isZero();
        }

        folder = Files.createDirectory(folder.resolve("restored"));
        try (RunningCluster _ = start("--for-backup", backup);
                WindlassClient client = new WindlassClient(URI.create(url))) {
            assertThat(run("restore", backup).exitCode()).isZero();
            assertThat(run("replay").exitCode()).isZero();
            run("ingest", pairsFrom(START + 300 * MINUTE), option);

            assertThat(client.latest().account("a1").orElseThrow().tags())
                    .as("the tag that the backup lacks")
                    .isEqualTo(Map.of("fraud", 1L));
        }
    }

    @Test
    void onTheWallClockEveryRowCountsFromNow() throws IOException {
        String none = file("src,dst,time\n", Stream.empty());
        String tags = file("account,time\n", Stream.of("1,2024-01-01", "2,2099-01-01"));

        try (RunningCluster _ = start("--window", "1s", "--grace", "1s");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            CommandRun run = run("ingest", none, "--tags=fraud=" + tags);
            assertThat(run.exitCode()).as(run.err()).isZero();
            assertThat(run.err()).contains("2 rows of the tag fraud count from window", "wall clock");

            assertThat(run("ingest", none, "--tags=fraud=" + tags).out()).isEqualTo(run.out());

            run("ingest", "--late=restamp", file("src,dst,time\n", Stream.of("1,2," + System.currentTimeMillis())));
            long later = client.tag("fraud").add(List.of());
            assertThat(client.window(later + 1, Duration.ofMinutes(1))
                            .account("1")
                            .orElseThrow()
                            .tags())
                    .isEqualTo(Map.of("fraud", 2L));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatWasTooFarAheadIsJudgedAgainUntilItCounts(boolean goesLive) throws IOException {
        String links = pairsFrom(START);
        String tags = file("account,time\n", Stream.of("a1,2024-01-01 00:05", "a2,2025-01-01 00:05"));

        try (RunningCluster cluster = start("--clock", "manual", "--window", "1s", "--grace", "1s");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            for (int run = 0; run < 2; run++) {
                assertThat(run("ingest", links, "--tags=fraud=" + tags).out()).contains("1 accepted, 1 refused");
            }
            client.tag("fraud").remove(List.of("a1"));
            if (goesLive) {
                client.useWallClock();
            }
            String later = pairsFrom(Instant.parse("2025-01-01T00:00:00Z").toEpochMilli());
            assertThat(run("ingest", later, "--tags=fraud=" + tags).out()).contains("2 accepted, 0 refused");

            long window = client.tag("fraud").add(List.of());
            if (!goesLive) {
                cluster.publish(window);
            }
            assertThat(client.window(window, Duration.ofMinutes(3)).lookup(List.of("a1", "a2")))
                    .map(found -> found.tags().size())
                    .containsExactly(0, 1);
        }
    }

    @Test
    void withMoreLinksToComeTagsCloseNoWindowPastTheLastLink() throws IOException {
        String soon = file("account,time\n", Stream.of("a1,2024-01-01 03:25", "a2,2024-01-01 03:30"));
        String alone = file("account,time\n", Stream.of("a3,2024-01-01 03:40"));
        String many = file("account,time\n", IntStream.range(0, 10_001).mapToObj(n -> n + "x,2024-01-01 03:40"));

        try (RunningCluster _ = start("--clock", "manual");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            assertThat(run("ingest", pairsFrom(START), "--keep-open", "--tags=fraud=" + many)
                            .err())
                    .contains("10001 rows of tags are later than the last link");
            assertThat(run("ingest", pairsFrom(START), "--keep-open", "--tags=fraud=" + soon)
                            .exitCode())
                    .isZero();
            assertThat(run("ingest", "--keep-open", "--tags=fraud=" + alone).exitCode())
                    .isZero();

            assertThat(run("ingest", pairsFrom(START + 200 * MINUTE)).out()).contains("200 accepted, 0 refused");
            assertThat(client.latest().lookup(List.of("a1", "a2", "a3")))
                    .allMatch(found -> found.tags().containsKey("fraud"));
        }
    }

    @Test
    void aFileOfTagsHasTheChecksOfAFileOfLinks() throws IOException {
        String links = pairsFrom(START);
        try (RunningCluster _ = start("--clock", "manual")) {
            for (String verdict : List.of(
                    "is_fraud,1,0",
                    "label,true,False",
                    "Status,confirmed,cleared",
                    "mule,Y,N",
                    "fraud_bool,1,0",
                    "case_status,not_paid,cleared",
                    "label,mule,normal")) {
                String[] cells = verdict.split(",", -1);
                String tags = file(
                        "account,time," + cells[0] + "\n",
                        Stream.of("a1,2024-01-01," + cells[1], "a2,2024-01-01," + cells[2]));
                assertThat(run("ingest", links, "--tags=mule=" + tags).err())
                        .contains("line 3 has '%s' in '%s'".formatted(cells[2], cells[0]));
            }

            assertThat(run("ingest", links, "--tags=mule=" + file("account,day\n", Stream.of("a1,2024-01-01")))
                            .err())
                    .contains("a file of tags needs the columns", "lacks 'time'");

            String tags = file("account,time,fraud_count,memo\n", Stream.of("a1,2024-01-01,0,\"a \\\"b\\\", c\""));
            String option = "--tags=fraud=" + tags;
            assertThat(run("ingest", links, option, "--backslash-escapes", "--src-prefix=u:", "--dst-prefix=c:")
                            .err())
                    .contains("no id starts with 'c:' or 'u:'");
            assertThat(run("ingest", links, option, "--backslash-escapes", "--dst-prefix=c:")
                            .out())
                    .contains("Tag fraud: 2 rows read: 1 accepted");
        }
    }

    @Test
    void datedChangesOfOneWindowTakeEffectInTheOrderOfTheirTimes() throws IOException {
        try (RunningCluster cluster = start("--clock", "manual")) {
            cluster.send(0, "links", "ann,bob,1000\n");
            cluster.node(0)
                    .post("/v1/tags/fraud/add", "{\"accounts\": [\"ann\"], \"times\": [3000]}")
                    .json();
            cluster.node(0)
                    .post("/v1/tags/fraud/remove", "{\"accounts\": [\"ann\"], \"times\": [2000]}")
                    .json();
            cluster.publish(0);

            assertThat(cluster.get(0, "/v1/accounts/ann").json().get("tags"))
                    .as("the tag of the latest time")
                    .isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldRowsOfAChangedFileBringBackNoTag(boolean goesLive) throws IOException {
        List<String> old = List.of("a1,2024-01-01 00:05", "a2,2024-01-01 00:06");
        List<String> added = List.of("a2,2024-01-01 00:07", "a3,2024-01-01 00:08");
        try (RunningCluster cluster = start("--clock", "manual", "--window", "5s");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            run("ingest", pairsFrom(START), "--tags=fraud=" + file("account,time\n", old.stream()));
            cluster.publish(client.tag("fraud").remove(List.of("a1", "a2")));
            if (goesLive) {
                assertThat(run("go-live").exitCode()).isZero();
            }

            CommandRun again = run(
                    "ingest", "--tags=fraud=" + file("account,time\n", Stream.concat(old.stream(), added.stream())));

            assertThat(again.exitCode()).as(again.err()).isZero();
            long window = client.tag("fraud").add(List.of());
            if (!goesLive) {
                cluster.publish(window);
            }
            assertThat(Stream.of("a1", "a2", "a3"))
                    .map(id -> client.window(window, Duration.ofMinutes(4))
                            .account(id)
                            .orElseThrow()
                            .tags())
                    .containsExactly(Map.of(), Map.of("fraud", 1L), Map.of("fraud", 1L));
        }
    }

    @Test
    @KnownBug(fails = "the tag that was removed")
    void norDoThoseThatRelease7Sent() throws IOException {
        try (RunningCluster cluster = start("--clock", "manual");
                WindlassClient client = new WindlassClient(URI.create(url))) {
            run("ingest", pairsFrom(START));
            client.tag("fraud").addDated("without-stamps", List.of(new Tag.Dated("a1", START)), START, 0);
            cluster.publish(client.tag("fraud").remove(List.of("a1")));

            run("ingest", "--tags=fraud=" + file("account,time\n", Stream.of("a1,2024-01-01", "a2,2024-01-01")));
            cluster.publish(client.tag("fraud").add(List.of()));

            assertThat(client.latest().account("a1").orElseThrow().tags())
                    .as("the tag that was removed")
                    .isEmpty();
        }
    }

    private String pairsFrom(long time) throws IOException {
        return file(
                "src,dst,time\n",
                IntStream.range(0, 200).mapToObj(n -> "a" + n + ",b" + n + "," + (time + n * MINUTE)));
    }

    private RunningCluster start(String... options) throws IOException {
        RunningCluster cluster = RunningCluster.create(folder, 1, options);
        url = "http://127.0.0.1:" + cluster.port();
        return cluster;
    }

    private CommandRun run(String... arguments) {
        return CommandRun.of(
                Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray(String[]::new));
    }

    private String file(String header, Stream<String> rows) throws IOException {
        return Files.writeString(
                        Files.createTempFile(folder, "rows", ".csv"),
                        header + rows.map(row -> row + "\n").collect(Collectors.joining()))
                .toString();
    }
}
