package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.Removal;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class ExportIT {
    private static final long MINUTE = 60_000;
    private static final int WINDOWS = 12;

    /** Each distinct link as "lower id, higher id, kind", with the times of its sightings. */
    private final Map<String, LongSummaryStatistics> sent = new HashMap<>();

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void aNewClusterWithOtherSettingsGetsTheLinksTagsAndDenyList() throws IOException {
        String export = directory.resolve("export").toString();
        List<String> labels;
        List<String> tagged;
        long end;
        try (RunningCluster old = start("old", "--partitions=5", "--tag-prefix=card=card:");
                WindlassClient client = new WindlassClient(URI.create(urlOf(old)))) {
            List<String> halfWay = List.of();
            for (int window = 0; window < WINDOWS; window++) {
                sendWindow(old, window);
                halfWay = window == WINDOWS / 2 ? expectedLinks() : halfWay;
            }
            Path earlier = directory.resolve("earlier");
            succeed(old, "export", earlier.toString(), "--window=" + WINDOWS / 2);
            assertThat(linksIn(earlier)).isEqualTo(halfWay);

            old.send(0, "odd", "007,null,%d,\"a,b\"\nlone,gone,%<d\ncard:1,7,%<d".formatted(WINDOWS * MINUTE));
            note("007", "null", "a,b", WINDOWS * MINUTE);
            note("card:1", "7", "", WINDOWS * MINUTE);
            client.tag("fraud").add(List.of("007", "8", "lone", "unseen"));
            client.tag("fraud").remove(List.of("8"));
            client.tag("card").remove(List.of("card:1"));
            client.denyList().add(List.of("7"));
            client.denyList().addPrefixes(List.of("junk:"));
            String retraction = client.retractions()
                    .submit(Removal.ofAccounts(List.of("gone", "hub:1")))
                    .id();
            sent.keySet().removeIf(link -> link.contains("hub:1"));
            assertThat(run(old, "export", export).err()).contains(retraction, "is not applied");
            long window = WINDOWS;
            for (; client.retractions().get(retraction).isPending(); window++) {
                old.publish(window);
            }
            end = window * MINUTE;

            assertThat(succeed(old, "export", export)).contains(sent.size() + " links");
            assertThat(linksIn(Path.of(export))).isEqualTo(expectedLinks());
            assertThat(run(old, "export", export).err()).contains("is not an empty folder");
            labels = sortedLines(succeed(old, "labels"));
            tagged = sortedLines(succeed(old, "account", "--literal-ids", "007", "7", "lone", "gone"));
        }

        try (RunningCluster moved = start("new", "--window=5m", "--tag-prefix=card=card:")) {
            assertThat(run(moved, "ingest", export, "--src=a").err()).contains("--src", "an export");
            assertDamageIsNamed(moved, Path.of(export));

            assertThat(succeed(moved, "ingest", export)).contains(" 0 refused");
            assertThat(sortedLines(succeed(moved, "labels"))).isEqualTo(labels).contains("lone,lone");
            assertThat(sortedLines(succeed(moved, "account", "--literal-ids", "007", "7", "lone", "gone")))
                    .isEqualTo(tagged);
            assertThat(succeed(moved, "deny-list", "--counts")).contains("7,,", ",junk:,");
            long last = (end - 1) / (5 * MINUTE);
            assertThat(moved.get(0, "/v1/status").json().get("published").asLong())
                    .isEqualTo(last);

            succeed(moved, "tag", "fraud", "--remove", "lone");
            assertThat(succeed(moved, "ingest", export)).contains(" 0 refused");
            moved.publish(last + 1);
            assertThat(succeed(moved, "account", "lone")).endsWith("lone,lone,1,0,0\n");
            Path again = directory.resolve("again");
            succeed(moved, "export", again.toString());
            assertThat(linksIn(again)).isEqualTo(expectedLinks());
        }
    }

    /** Sends a window with hubs, whose links are stored in two partitions, and with repeats, whose later sightings replace earlier ones. */
    private void sendWindow(RunningCluster cluster, int window) {
        StringBuilder csv = new StringBuilder();
        for (int link = random.nextBoolean() ? 30_000 : 40; link > 0; link--) {
            String one = Integer.toString(random.nextInt(20_000));
            String other = random.nextBoolean() ? "hub:" + random.nextInt(3) : Integer.toString(random.nextInt(60));
            String kind = List.of("", "card", "device").get(random.nextInt(3));
            long time = window * MINUTE + random.nextInt((int) MINUTE);
            boolean swaps = random.nextBoolean();
            csv.append("%s,%s,%d,%s\n".formatted(swaps ? other : one, swaps ? one : other, time, kind));
            note(one, other, kind, time);
        }
        cluster.send(0, "window-" + window, csv.toString());
        cluster.publish(window);
    }

    private void note(String one, String other, String kind, long time) {
        sent.computeIfAbsent(nameOf(one, other, kind), _ -> new LongSummaryStatistics())
                .accept(time);
    }

    private static String nameOf(String one, String other, String kind) {
        return (one.compareTo(other) < 0 ? one + " " + other : other + " " + one) + " " + kind;
    }

    private List<String> expectedLinks() {
        return sent.entrySet().stream()
                .map(link -> link.getKey() + " " + link.getValue().getMin() + " "
                        + link.getValue().getMax())
                .sorted()
                .toList();
    }

    private static List<String> linksIn(Path root) throws IOException {
        ExportFolder folder = new ExportFolder(root);
        List<String> links = new ArrayList<>();
        for (int part = 0; part < folder.check().parts(); part++) {
            folder.read(
                    ExportTable.LINKS,
                    part,
                    row -> links.add(nameOf(row.getString("src"), row.getString("dst"), row.getString("kind")) + " "
                            + row.getLong("time") + " " + row.getLong("last_time")));
        }
        return links.stream().sorted().toList();
    }

    private static void assertDamageIsNamed(RunningCluster cluster, Path export) throws IOException {
        for (String name : List.of("export.json", "links/part-00001.parquet")) {
            Path file = export.resolve(name);
            byte[] whole = Files.readAllBytes(file);
            Files.delete(file);
            assertThat(run(cluster, "ingest", export.toString()).err()).contains(name);
            byte[] damaged = whole.clone();
            damaged[0] ^= 1;
            Files.write(file, damaged);
            assertThat(run(cluster, "ingest", export.toString()).err()).contains(name);
            Files.write(file, whole);
        }
    }

    private RunningCluster start(String name, String... options) throws IOException {
        return RunningCluster.create(
                Files.createDirectory(directory.resolve(name)),
                1,
                Stream.concat(Stream.of("--clock=manual", "--allow-id=null"), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static List<String> sortedLines(String text) {
        return text.lines().sorted().toList();
    }

    private static String urlOf(RunningCluster cluster) {
        return "http://127.0.0.1:" + cluster.port();
    }

    private static String succeed(RunningCluster cluster, String... arguments) {
        CommandRun run = run(cluster, arguments);
        assertThat(run.exitCode()).as(run.err()).isZero();
        return run.out();
    }

    private static CommandRun run(RunningCluster cluster, String... arguments) {
        return CommandRun.of(Stream.concat(Stream.of(arguments), Stream.of("--url", urlOf(cluster)))
                .toArray(String[]::new));
    }
}
