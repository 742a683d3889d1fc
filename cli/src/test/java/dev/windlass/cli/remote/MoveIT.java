package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.Removal;
import dev.windlass.client.Retraction;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a cluster that has loaded an export with the one that made it, at the move and after further traffic. */
@Timeout(900)
class MoveIT {
    private static final long MINUTE = 60_000;

    /** A round is one period of expiry. Its removals have many windows without links, so no result depends on which of them they take. */
    private static final int WINDOWS_IN_A_ROUND = 120;

    private static final int ROUNDS_BEFORE = 7;
    private static final int ROUNDS_AFTER = 4;
    private static final int CUSTOMERS = 60;
    private static final int DEVICES = 25;

    @TempDir
    private Path directory;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("moves.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theSameSettingsGiveTheSameRingsAndTags(long seed) throws IOException {
        List<String> options = new ArrayList<>(List.of(
                "--cap=device:=3",
                "--bind-kinds=device,card",
                "--expire=device=5h",
                "--expire=*=3h",
                "--expire-every=2h",
                "--tag-prefix=risky=device:1"));
        options.add(seed % 2 == 0 ? "--forget-unlinked" : "--no-forget-unlinked");
        try (Site old = start("old", options, "--partitions=3");
                Site moved = start("new", options, "--partitions=5")) {
            for (int round = 0; round < ROUNDS_BEFORE; round++) {
                old.play(seed, round);
            }
            move(old, moved);

            assertThat(moved.answers()).isEqualTo(old.answers());
            for (int round = ROUNDS_BEFORE; round < ROUNDS_BEFORE + ROUNDS_AFTER; round++) {
                old.play(seed, round);
                moved.play(seed, round);
                assertThat(moved.answers()).as("round %d", round).isEqualTo(old.answers());
            }
        }
    }

    @Test
    void aChangeByHandMovesAlthoughThePrefixAgreedWithIt() throws IOException {
        try (Site old = start("old", List.of("--tag-prefix=risky=ip:"));
                Site moved = start("new", List.of("--tag-prefix=risky=proxy:"))) {
            old.cluster.send(0, "links", "ip:1,a,5\nproxy:1,b,5\nproxy:2,c,5");
            old.client.tag("risky").add(List.of("ip:1"));
            old.client.tag("risky").remove(List.of("proxy:1"));
            old.cluster.publish(0);

            move(old, moved);

            assertThat(moved.succeed("account", "a", "b", "c").lines().skip(1))
                    .containsExactly("a,a,2,1", "b,b,2,0", "c,c,2,1");
        }
    }

    @Test
    void soDoesTheRemovalOfATagThatWasNeverGiven() throws IOException {
        try (Site old = start("old", List.of());
                Site moved = start("new", List.of("--tag-prefix=risky=proxy:"))) {
            old.cluster.send(0, "links", "proxy:1,a,5");
            old.client.tag("risky").remove(List.of("proxy:1"));
            old.cluster.publish(0);

            move(old, moved);

            assertThat(moved.succeed("account", "a"))
                    .as("the id that was cleared")
                    .endsWith("a,a,2,0\n");
        }
    }

    @Test
    void theOldRowsOfAFileOfTagsBringBackNoTag() throws IOException {
        Path tags = Files.writeString(
                directory.resolve("tags.csv"), "account,time\na,2024-01-01 00:00\nb,2024-01-01 00:01\n");
        long start = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();
        Path links = Files.writeString(
                directory.resolve("links.csv"), "src,dst,time\na,x,%d\nb,y,%<d\nc,z,%<d\n".formatted(start));
        try (Site old = start("old", List.of());
                Site moved = start("new", List.of())) {
            old.succeed("ingest", links.toString(), "--tags=fraud=" + tags);
            old.cluster.publish(old.client.tag("fraud").remove(List.of("a", "b")));
            move(old, moved);

            Files.writeString(tags, "c,2024-01-01 00:01\n", StandardOpenOption.APPEND);
            moved.succeed("ingest", "--tags=fraud=" + tags);
            moved.cluster.publish(moved.client.tag("fraud").add(List.of()));

            assertThat(moved.succeed("account", "a", "b", "c").lines().skip(1))
                    .containsExactly("a,a,2,0", "b,b,2,0", "c,c,2,1");
        }
    }

    @Test
    void aRetractedIdStillExistsOnlyWhileItHasALink() throws IOException {
        try (Site old = start("old", List.of());
                Site moved = start("new", List.of())) {
            var _ = old.client.retractions().submit(Removal.ofAccounts(List.of("bob")));
            old.awaitRemovals(0);
            old.cluster.publish(WINDOWS_IN_A_ROUND - 1);
            old.cluster.send(0, "links", "ann,bob," + WINDOWS_IN_A_ROUND * MINUTE);
            old.cluster.publish(WINDOWS_IN_A_ROUND);
            move(old, moved);

            for (Site site : List.of(old, moved)) {
                var _ = site.client.retractions().submit(Removal.ofLinks(List.of(new Removal.Pair("ann", "bob"))));
                site.awaitRemovals(WINDOWS_IN_A_ROUND + 1);
            }

            assertThat(moved.answers())
                    .as("the accounts after the last link of a retracted id")
                    .isEqualTo(old.answers());
        }
    }

    @Test
    void aLaterLinkIsNotDeniedByAStillLaterEntry() throws IOException {
        String later = "ann,card:1,%d\nbob,ip:1,%d".formatted(MINUTE, MINUTE + 7);
        try (Site old = start("old", List.of());
                Site moved = start("new", List.of())) {
            old.cluster.send(0, "first", "cy,di,5");
            old.cluster.publish(0);
            old.cluster.send(0, "later", later);
            old.client.denyList().add(List.of("card:1"));
            old.client.denyList().addPrefixes(List.of("ip:"));

            move(old, moved);

            assertThat(moved.cluster.send(0, "later", later).get("accepted").asInt())
                    .as("the links that were accepted before the denials")
                    .isEqualTo(2);
            moved.succeed("go-live");
            String present = "cy,card:1,%d\ncy,ip:2,%<d".formatted(System.currentTimeMillis());
            assertThat(moved.cluster.send(0, "present", present).get("rejected").findValuesAsString("reason"))
                    .containsExactly("denied", "denied");
        }
    }

    @Test
    void anExportOnTheWallClockWaitsForARetraction() throws IOException {
        try (Site old = new Site(RunningCluster.create(directory, 1, "--window=1s", "--future-windows=60"))) {
            // A link that is dated ahead keeps its retraction pending until its window has closed.
            RunningCluster.await("an accepted link", () -> {
                long time = System.currentTimeMillis() + 5_000;
                return old.cluster
                                .send(0, "link-" + time, "ann,bob," + time)
                                .get("accepted")
                                .asInt()
                        == 1;
            });
            RunningCluster.await("a window", () -> old.client.recentStatus().published() != null);
            var _ = old.client.retractions().submit(Removal.ofAccounts(List.of("bob")));

            assertThat(old.succeed("export", directory.resolve("export").toString()))
                    .contains(" 0 links, 1 accounts without a link");
        }
    }

    @Test
    void anExportOfFormat1Loads() throws IOException {
        try (Site moved = start("new", List.of())) {
            moved.succeed(
                    "ingest", Path.of("src/test/resources/exports/format-1").toString());

            assertThat(moved.succeed("account", "ann", "bob", "lone").lines().skip(1))
                    .containsExactly("ann,ann,2,1", "bob,ann,2,1", "lone,lone,1,0");
            assertThat(moved.succeed("links", "lone").lines()).hasSize(1);
        }
    }

    @Test
    void aClusterThatLacksItsLinksIsRefusedHoweverFewItHad() throws IOException {
        Path data = Files.createDirectory(directory.resolve("old"));
        try (RunningCluster before =
                RunningCluster.create(data, 1, "--clock=manual", "--partitions=64", "--link-store=off")) {
            before.send(0, "links", "ann,bob,5");
            before.publish(0);
        }
        try (Site old = new Site(RunningCluster.create(data, 1, "--link-store=on"))) {
            assertThat(old.run("export", directory.resolve("export").toString()).err())
                    .contains("took links before it began to keep them");
        }
    }

    private void move(Site from, Site to) {
        String export = directory.resolve("export").toString();
        from.succeed("export", export);
        assertThat(to.succeed("ingest", export)).contains(" 0 refused");
    }

    private Site start(String name, List<String> options, String... further) throws IOException {
        return new Site(RunningCluster.create(
                Files.createDirectory(directory.resolve(name)),
                1,
                Stream.of(List.of("--clock=manual"), options, List.of(further))
                        .flatMap(List::stream)
                        .toArray(String[]::new)));
    }

    private static final class Site implements AutoCloseable {
        final RunningCluster cluster;
        final WindlassClient client;

        Site(RunningCluster cluster) {
            this.cluster = cluster;
            client = new WindlassClient(URI.create(url()));
        }

        /** Sends a round's links, among them some that are in use all the time, and then changes tags and retracts. */
        void play(long seed, int round) {
            Random random = new Random(seed * 1_000 + round);
            long first = (long) round * WINDOWS_IN_A_ROUND;
            awaitRemovals(first);
            long window = first + WINDOWS_IN_A_ROUND / 2;
            List<Removal.Pair> pairs = new ArrayList<>();
            for (long last = window + 3; window < last; window++) {
                StringBuilder csv = new StringBuilder();
                for (int link = 0; link < 20; link++) {
                    Random of = link < 4 ? new Random(seed * 7 + link) : random;
                    String customer = Integer.toString(of.nextInt(CUSTOMERS));
                    String device = "device:" + of.nextInt(DEVICES);
                    String kind = List.of("device", "device", "card", "shop").get(of.nextInt(4));
                    csv.append("%s,%s,%d,%s\n".formatted(customer, device, window * MINUTE + link, kind));
                    pairs.add(new Removal.Pair(customer, device));
                }
                csv.append("once:%d,twice:%<d,%d\n".formatted(window, window * MINUTE));
                cluster.send(0, "window-" + window, csv.toString());
                cluster.publish(window);
            }
            client.tag("risky").add(List.of("device:" + random.nextInt(DEVICES)));
            client.tag("risky").remove(List.of("device:" + random.nextInt(DEVICES)));
            client.tag("fraud").add(List.of(Integer.toString(random.nextInt(CUSTOMERS))));
            // A change of the deny-list takes seconds, so there is only one. It refuses a link after the move.
            if (round == ROUNDS_BEFORE - 1) {
                client.denyList().add(List.of("once:" + (window + WINDOWS_IN_A_ROUND - 2)));
            }
            pairs.removeIf(_ -> random.nextInt(5) > 0);
            pairs.add(new Removal.Pair("once:" + (window - 1), "twice:" + (window - 1)));
            var _ = client.retractions()
                    .submit(Removal.ofAccounts(List.of("twice:" + (window - 3))).andLinks(pairs));
            awaitRemovals(window);
            cluster.publish(first + WINDOWS_IN_A_ROUND - 1);
        }

        void awaitRemovals(long firstOpen) {
            long window = firstOpen;
            do {
                cluster.publish(window++);
            } while (client.retractions().list(100, null).retractions().stream().anyMatch(Retraction::isPending));
        }

        /** Returns every account's ring and tags, the full ids, and the links of the devices and of the lone accounts. */
        List<String> answers() {
            List<String> ids = succeed("labels")
                    .lines()
                    .skip(1)
                    .map(line -> line.substring(0, line.indexOf(',')))
                    .toList();
            return Stream.of(
                            succeed(Stream.concat(Stream.of("account"), ids.stream())
                                            .toArray(String[]::new))
                                    .lines(),
                            succeed("full-accounts").lines(),
                            ids.stream()
                                    .flatMap(id -> cluster.get(0, "/v1/accounts/" + id + "/links")
                                            .json()
                                            .get("links")
                                            .valueStream()
                                            .map(Object::toString)))
                    .flatMap(lines -> lines)
                    .sorted()
                    .toList();
        }

        String succeed(String... arguments) {
            CommandRun run = run(arguments);
            assertThat(run.exitCode()).as(run.err()).isZero();
            return run.out();
        }

        CommandRun run(String... arguments) {
            return CommandRun.of(Stream.concat(Stream.of(arguments), Stream.of("--url", url()))
                    .toArray(String[]::new));
        }

        private String url() {
            return "http://127.0.0.1:" + cluster.port();
        }

        @Override
        public void close() {
            try (var _ = cluster) {
                client.close();
            }
        }
    }
}
