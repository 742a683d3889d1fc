package dev.windlass.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Lookup;
import dev.windlass.client.PastLookup;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.parquet.ParquetFile;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ScoringIT {
    private static final long NEXT_WINDOW = 20_520;

    @Test
    void thePagesTagsAndPrefixesOutlastARestore(@TempDir Path directory) throws IOException {
        String backup = directory.resolve("backup").toString();
        RunningCluster original = RunningCluster.create(
                directory, 1, "--clock", "manual", "--window", "1d", "--tag-prefix", "card=card:");
        try (original) {
            InvestigationIT.follow("scoring.md", 10, original);
            assertHopsCountTagsAndNameMistakes(directory, urlOf(original));
            assertParquetHasTheSameRows(original);
            assertThat(CommandRun.of("backup", backup, "--url", urlOf(original)).exitCode())
                    .isZero();
        }
        assertThat(original.resumeUntilItSays("cannot be changed", Map.of(), "--tag-prefix", "card=cust:"))
                .contains("created with --tag-prefix card=card:, which cannot be changed to card=cust:");

        try (RunningCluster restored = RunningCluster.create(
                        Files.createDirectory(directory.resolve("restored")), 1, "--for-backup", backup);
                WindlassClient client = new WindlassClient(URI.create(urlOf(restored)))) {
            assertThat(CommandRun.of("restore", backup, "--url", urlOf(restored))
                            .exitCode())
                    .isZero();
            assertThat(client.tag("fraud").remove(List.of("cust:4410"))).isEqualTo(NEXT_WINDOW);
            restored.send(
                    0, "more", "cust:2577,cust:7733,2026-03-08T01:00:00Z\ncard:new,cust:7733,2026-03-08T01:00:00Z");
            assertThat(restored.publish(NEXT_WINDOW).get("links").asLong()).isEqualTo(2);

            Lookup found = client.lookup(List.of("cust:7733"));
            assertThat(found.asOf()).isEqualTo((NEXT_WINDOW + 1) * 86_400_000);
            assertThat(found.results().getFirst().tags()).isEqualTo(Map.of("card", 12L, "fraud", 2L));
            assertThat(client.before(found.asOf() - 1)
                            .account("cust:7733")
                            .orElseThrow()
                            .tags())
                    .isEqualTo(Map.of("card", 10L, "fraud", 2L));
            assertThat(client.lookupEach(List.of(
                            new PastLookup.Query("cust:7733", found.asOf()),
                            new PastLookup.Query("cust:7733", 86_400_000))))
                    .containsExactly(
                            new PastLookup(
                                    "cust:7733",
                                    null,
                                    NEXT_WINDOW,
                                    found.asOf(),
                                    "card:0071",
                                    44,
                                    Map.of("card", 12L, "fraud", 2L),
                                    false),
                            new PastLookup("cust:7733", 410, 0, 0, null, 0, Map.of(), false));
            assertReaderOfTheOriginalGetsAGap(restored.node(0));
        }
    }

    private static void assertHopsCountTagsAndNameMistakes(Path directory, String url) throws IOException {
        String file = Files.writeString(directory.resolve("asked.csv"), "account,time\ncard:2446,2026-03-08\n")
                .toString();

        assertThat(CommandRun.of("lookup", file, "--hops=1", "--limit=5", "--url", url)
                        .out()
                        .lines())
                .satisfiesExactly(
                        header -> assertThat(header).endsWith(",account.near:fraud:0,account.near:fraud:1"),
                        row -> assertThat(row).endsWith(",true,1,0,0,1"));
        assertThat(CommandRun.of("lookup", file, "--limit=5", "--url", url).err())
                .contains("need --hops");
        assertThat(CommandRun.of("lookup", file, "--hops=101", "--url", url).err())
                .contains("from 0 to 100");
    }

    private static void assertParquetHasTheSameRows(RunningCluster cluster) throws IOException {
        Path file = Files.writeString(
                cluster.directory().resolve("ids.csv"),
                "payer,card,time\n" + "cust:4410,0071,2026-03-08\n007,,2026-03-08\n,,2026-03-04\n".repeat(1_000));
        List<String> lookup = List.of(
                "lookup",
                file.toString(),
                "--account=payer",
                "--account=card",
                "--id-prefix=card=card:",
                "--url=" + urlOf(cluster));
        List<String> csv =
                CommandRun.of(lookup.toArray(String[]::new)).out().lines().toList();
        Path parquet;
        try (Launch run = Launch.start(cluster.directory(), lookup, "--format=parquet")) {
            assertThat(run.process().onExit().join().exitValue()).isZero();
            parquet = run.stdout();
        }

        assertThat(csv).hasSize(3_001).contains("4,1772582400000,20515,1772582400000,,,,,,,,,,,,");
        try (ParquetFile table = new ParquetFile(parquet);
                ParquetFile.Scan scan = table.scan(
                        IntStream.range(0, table.names().size()).boxed().collect(toSet()), 500)) {
            List<String> rows = new ArrayList<>(List.of(String.join(",", table.names())));
            for (ParquetFile.Batch batch = scan.next(); batch != null; batch = scan.next()) {
                for (int row = 0; row < batch.rows(); row++) {
                    int at = row;
                    rows.add(batch.columns().stream()
                            .map(column -> column.apply(at))
                            .collect(joining(",")));
                }
            }
            assertThat(rows).isEqualTo(csv);
        }
    }

    private static void assertReaderOfTheOriginalGetsAGap(Caller node) {
        try (Stream<String> lines = node.send(
                        node.request("/v1/events").header("Last-Event-ID", "20525"), BodyHandlers.ofLines())
                .body()) {
            assertThat(lines.limit(3))
                    .containsExactly("event: gap", "id: 20520", "data: {\"from\":20520,\"to\":20525}");
        }
    }

    private static String urlOf(RunningCluster cluster) {
        return "http://127.0.0.1:" + cluster.port();
    }
}
