package dev.windlass.cli.remote;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.cli.CommandRun;
import dev.windlass.cli.DocExamples;
import dev.windlass.files.Tally;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real cluster serves all the tests. Its watermark never moves back, so each uses later windows than the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class RemoteCommandsIT {
    private static final Path ROOT = Launch.LAUNCHER.getParent();
    private static final long MINUTE = 60_000;

    @TempDir
    static Path folder;

    private static RunningCluster cluster;
    private static String url;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(folder, 1, "--clock", "manual");
        url = "http://127.0.0.1:" + cluster.port();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void theExamplesInTheDocsRun() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertThat(new DocExamples("client.md", folder).run(url, "sh", "bash", "-e"))
                .contains("\"account\":\"bob\",\"label\":\"ann\",\"size\":5");
        assertThat(new DocExamples("client.md", folder).run(url, "java", java, "-cp", ROOT + "/server/target/lib/*"))
                .contains("5 links");
    }

    @Test
    @Order(2)
    void ingestGivesEachRowItsVerdictAndTheReadsFindItsLinks() throws IOException {
        cluster.publish(9);
        Path file = Files.writeString(folder.resolve("mixed.csv"), """
                From;To;Time_ms;Type
                x/1;" x,2";660000;card
                x9;x8;599999;card
                x/1;;660000;card
                x3;x/1;600000;device
                x4;x5;99999999999999;card
                x6;x7;1969-12-31;card
                """);

        CommandRun ingest = windlass("ingest", file.toString());

        assertThat(ingest.out())
                .isEqualToIgnoringNewLines(
                        "7 rows read: 2 accepted, 4 refused (1 future, 2 invalid, 1 late), 1 skipped");
        assertThat(ingest.err())
                .contains(
                        "line 3: late",
                        "line 4: invalid",
                        "line 6: future",
                        "line 7: invalid",
                        "Window 11 is published");
        assertThat(ingest.exitCode()).isEqualTo(Tally.SOME_REFUSED);
        assertThat(windlass("account", "x3", "x9").out()).isEqualTo("account,label,size\nx3,\" x,2\",3\nx9,,0\n");
        assertThat(windlass("account", "x3", "--window", "10").out()).endsWith("x3,x/1,2\n");
        assertThat(windlass("account", "x3", "--at", "1970-01-01T00:10:59Z").out())
                .endsWith("x3,x/1,2\n");
        assertThat(windlass("labels", "--format", "parquet").out())
                .startsWith("PAR1")
                .endsWith("PAR1");
        assertThat(windlass("members", "x/1").out().lines()).hasSize(4).contains("x3,\" x,2\"");
        assertThat(windlass("path", "x3", " x,2").out())
                .isEqualTo("src,dst,time,kind\nx3,x/1,600000,device\nx/1,\" x,2\",660000,card\n");
        assertThat(windlass("path", "x3", "x9").err()).contains("are not connected");
        assertThat(windlass("top", "--by", "growth").out()).isEqualTo("label,size,growth\n\" x,2\",3,1\n");
        assertThat(windlass("links").out()).isEqualTo("src,dst,time,kind\nx/1,\" x,2\",660000,card\n");
        assertThat(windlass("links", "x/1", "--kind", "device").out())
                .isEqualTo("src,dst,time,kind,last_time\nx/1,x3,600000,device,600000\n");
        assertThat(windlass("merges").out()).contains("x/1,\" x,2\",3");
        assertThat(windlass("status").out()).containsPattern("published +11").contains("reaches 1970-01-01T00:13:00Z");
        assertThat(windlass("window", "--window", "12").exitCode()).isOne();
    }

    @Test
    @Order(3)
    void filesThatOverlapInTimeGoInTogetherAndOneThatComesTooLateIsNamedAsAreDenials() throws IOException {
        Path[] files = new Path[3];
        for (int file = 0; file < files.length; file++) {
            String src = "file" + file + ":";
            files[file] = Files.writeString(
                    folder.resolve("part-" + file + ".csv"),
                    IntStream.range(0, 100)
                            .mapToObj(row -> src + row + ",hub:1," + (20 + row % 10) * MINUTE + "\n")
                            .collect(joining("", "src,dst,time\n", "")));
        }

        CommandRun both = windlass("ingest", files[0].toString(), files[1].toString());
        CommandRun again = windlass("ingest", files[1].toString(), files[0].toString());
        CommandRun third = windlass("ingest", files[2].toString());

        assertThat(List.of(both.out(), again.out())).allMatch(out -> out.contains("200 accepted, 0 refused"));
        assertLinksInEach(20, 30, 20);
        assertThat(third.err()).contains("Most of " + files[2] + " is late: 100 of 100 rows", "in one command");

        windlass("deny-list", "--add-prefix", "junk:");
        Path junk = Files.writeString(
                folder.resolve("junk.csv"), "src,dst,time\n" + "junk:1,a,1800000\nb,c,1800000\n".repeat(500));
        CommandRun denied = windlass("ingest", junk.toString());

        assertThat(denied.out()).contains("500 accepted, 500 refused (500 denied)");
        assertThat(denied.err()).contains("500 denied by the prefix 'junk:'").doesNotContain(": denied");
        assertThat(windlass("deny-list", "--counts").out()).isEqualTo("account,prefix,denied_links\n,junk:,500\n");
    }

    @Test
    @Order(4)
    void aKilledIngestOfAnUnsortedFileRunsAgainAndCountsNothingTwice() throws IOException {
        Random random = new Random(1);
        Path file = Files.writeString(
                folder.resolve("large.csv"),
                IntStream.range(0, 1_000_000)
                        .mapToObj(row -> -random.nextInt(1, 500) + ",-1," + (100 + row % 20) * MINUTE + "\n")
                        .collect(joining()));
        try (Launch first = Launch.start(folder, "ingest", file, "--time-unit=ms", "--url", url)) {
            awaitClosed(100);
            first.process().destroyForcibly();
        }

        CommandRun second = windlass("ingest", file.toString(), "--time-unit=ms");

        assertThat(second.out()).startsWith("1000000 rows read: 1000000 accepted, 0 refused");
        assertLinksInEach(100, 120, 50_000);
    }

    /** The heap decides how the file is sorted and how many batches are under way, and must not decide what they hold. */
    @Test
    @Order(5)
    void ingestsWithHeapsOfAnySizeSendTheSameBatches() throws IOException {
        Path file = Files.writeString(
                folder.resolve("texts.csv"),
                IntStream.range(0, 600_000)
                        .mapToObj(row -> "x:" + row % 499 + ",x:hub," + (200 + row % 20) * MINUTE + ",card\n")
                        .collect(joining()));
        try (Launch first = ingest(file, "-Xmx64m")) {
            awaitClosed(200);
            first.process().destroyForcibly();
        }

        for (String heap : List.of("-Xmx96m", "-Xmx1g")) {
            assertThat(ingest(file, heap).output()).startsWith("600000 rows read: 600000 accepted, 0 refused");
        }
        assertLinksInEach(200, 220, 30_000);
    }

    @Test
    @Order(6)
    void aRealGraphInOneMinuteWindowsHasTheLabelsThatComponentsGives() throws IOException {
        Path whole = ROOT.resolve("../shared/data/soc-sign-bitcoinotc.csv");
        assumeTrue(Files.exists(whole));
        Path file = Files.write(
                folder.resolve("trust.csv"), Files.readAllLines(whole).subList(0, 2_500));

        CommandRun ingest = windlass("ingest", file.toString());

        assertThat(ingest.out()).as(ingest.err()).contains("2500 accepted, 0 refused");

        assertThat(windlass("labels").out().lines().filter(row -> Character.isDigit(row.charAt(0))))
                .containsExactlyInAnyOrderElementsOf(CommandRun.of("components", file.toString())
                        .out()
                        .lines()
                        .skip(1)
                        .toList());
    }

    @Test
    @Order(7)
    void afterGoingLiveAFileIsSentWithoutMovingTheClock() throws IOException {
        assertThat(windlass("go-live").exitCode()).isZero();
        RunningCluster.await("the wall clock", () -> windlass("status").out().contains("wall"));
        Path file = Files.writeString(folder.resolve("live.csv"), "1,2," + (System.currentTimeMillis() + 5 * MINUTE));

        assertThat(windlass("ingest", file.toString()).out()).contains("1 accepted, 0 refused");
    }

    private static Launch ingest(Path file, String heap) throws IOException {
        return Launch.startWith(
                Map.of("WINDLASS_JAVA_OPTS", heap),
                Launch.LAUNCHER,
                folder,
                "ingest",
                file,
                "--time-unit=ms",
                "--url",
                url);
    }

    private static void awaitClosed(long window) {
        RunningCluster.await(
                "the first windows",
                () -> cluster.get(0, "/v1/status")
                                .json()
                                .get("first_open_window")
                                .asLong()
                        > window);
    }

    private static void assertLinksInEach(int fromWindow, int untilWindow, long links) {
        for (int window = fromWindow; window < untilWindow; window++) {
            assertThat(cluster.get(0, "/v1/windows/" + window)
                            .json()
                            .get("links")
                            .asLong())
                    .isEqualTo(links);
        }
    }

    private static CommandRun windlass(String... arguments) {
        return CommandRun.of(
                Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray(String[]::new));
    }
}
