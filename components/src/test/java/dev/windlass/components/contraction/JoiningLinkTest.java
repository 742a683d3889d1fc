package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.query.ForestReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Kruskal;
import dev.windlass.engine.local.WindowRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths and histories, against Kruskal's algorithm. The runner keeps no raw links. */
class JoiningLinkTest {
    private static final int WINDOWS = 6;
    private static final long WINDOW_MILLIS = 60_000;
    private static final AccountId ANN = AccountId.parse("ann");
    private static final AccountId BOB = AccountId.parse("bob");
    private static final AccountId DEV = AccountId.parse("dev");

    static Stream<Arguments> partitionsRemaindersPassesAndSeeds() {
        return Stream.of(1, 3, 16)
                .flatMap(partitions -> Stream.of(0, 12, 40, 100_000)
                        .flatMap(remainder -> Stream.of(1, 2, 7)
                                .flatMap(passes -> IntStream.range(0, Integer.getInteger("seeds", 4))
                                        .mapToObj(seed -> Arguments.of(partitions, remainder, passes, seed)))));
    }

    @ParameterizedTest
    @MethodSource("partitionsRemaindersPassesAndSeeds")
    void pathsAndHistoriesShowTheLinksThatJoined(int partitions, int remainder, int passes, int seed) {
        Random random = new Random(List.of(partitions, remainder, passes, seed).hashCode());
        List<List<Link>> windows = windowsWithRepeats(random);
        // With no parts listed, every history that has a limit scans its oldest window.
        int maxListed = seed % 2 == 0 ? 0 : 8_192;
        try (Harness harness = new Harness(
                Contraction.withRemainder(remainder),
                window -> new ForestReader(window, maxListed),
                partitions,
                seed == 0)) {
            windows.forEach(links -> harness.runInPasses(links, passes));
            Kruskal kruskal = new Kruskal(windows, harness::expected);
            for (int window = 0; window < WINDOWS; window++) {
                List<AccountId> ids = List.copyOf(harness.expected(window).keySet());
                for (int sample = 0; sample < Math.min(8, ids.size()); sample++) {
                    assertRight(harness, kruskal, window, ids.get(random.nextInt(ids.size())), 1 + random.nextInt(20));
                }
            }
        }
    }

    /** Many more links than accounts, in any order, so that hooks are displaced again and again. */
    @ParameterizedTest
    @CsvSource({"1, 0, 30", "5, 0, 30", "5, 40, 30", "5, 100000, 30", "16, 0, 1", "16, 300, 4"})
    void aDenseWindowLeavesOnlyTheLinksThatJoined(int partitions, int remainder, int passes) {
        Random random = new Random(List.of(partitions, remainder, passes).hashCode());
        List<Link> links = IntStream.range(0, 6_000)
                .mapToObj(_ -> new Link(
                        AccountId.of(random.nextInt(900)), AccountId.of(random.nextInt(900)), random.nextInt(500), ""))
                .toList();
        try (Harness harness =
                new Harness(Contraction.withRemainder(remainder), Contraction::reader, partitions, false)) {
            harness.runInPasses(links, passes);

            harness.assertExact(0);
            assertRight(
                    harness,
                    new Kruskal(List.of(links), harness::expected),
                    0,
                    links.getFirst().src(),
                    7);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anAccountThatLinksTwiceJoinedByItsFirstLinkInEveryOrder(int passes) {
        AccountId card = AccountId.parse("card");
        AccountId address = AccountId.parse("ip");
        AccountId x = AccountId.parse("x");
        AccountId y = AccountId.parse("y");
        Link first = new Link(x, DEV, 60_001, "device");
        Link second = new Link(y, card, 60_002, "card");
        Link third = new Link(x, address, 60_003, "ip");
        List<Link> order = new ArrayList<>(List.of(first, second, third));
        for (int permutation = 0; permutation < 6; permutation++) {
            Collections.swap(order, permutation % 2, permutation % 2 + 1);
            try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
                harness.run(List.of(Graphs.link(ANN, DEV), Graphs.link(ANN, card), Graphs.link(ANN, address)));
                harness.runInPasses(order, passes);

                assertThat(reader(harness, 1).history(ANN, 2).orElseThrow().merges())
                        .containsExactly(new Merge(1, y, 1L, second), new Merge(1, x, 1L, first));
                assertThat(reader(harness, 1).path(x, DEV).links()).containsExactly(first);
            }
        }
    }

    @Test
    void aHistoryFollowsTheLargestPartAlthoughNewAccountsOutgrewItInAnEarlyPass() {
        Link bridge = new Link(AccountId.of(1), AccountId.of(100), 60_001, "");
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.run(Graphs.star(0, 2));
            harness.runInPasses(
                    Stream.concat(Graphs.star(100, 39).stream(), Stream.of(bridge))
                            .toList(),
                    2);

            History history = reader(harness, 1).history(AccountId.of(100), 1).orElseThrow();
            assertThat(history.merges()).containsExactly(new Merge(1, AccountId.of(100), 1L, bridge));
            assertThat(history.formedWindow()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPairIsShownWithItsEarliestLinkWhicheverArrivesFirst(int passes) {
        Link morning = new Link(ANN, DEV, 9_000, "device");
        Link noon = new Link(BOB, DEV, 12_000, "device");
        Link evening = new Link(DEV, ANN, 18_000, "transfer");
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.runInPasses(List.of(evening, noon, morning), passes);

            assertThat(reader(harness, 0).path(ANN, BOB).links()).containsExactly(morning, noon);
            assertThat(reader(harness, 0).history(ANN, 5).orElseThrow().merges())
                    .extracting(Merge::link)
                    .containsExactly(noon, morning);
        }
    }

    @Test
    void aRingThatOnlyAnEarlyPassMadeIsNoPart() {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.run(Stream.concat(Graphs.star(100, 20).stream(), Graphs.star(10, 2).stream())
                    .toList());
            Link lowersTheLabel = new Link(AccountId.of(1), AccountId.of(11), 60_000, "");
            Link bridge = new Link(AccountId.of(1), AccountId.of(101), 60_001, "");
            harness.runInPasses(List.of(lowersTheLabel, bridge), 2);

            assertThat(reader(harness, 1)
                            .history(AccountId.of(1), 2)
                            .orElseThrow()
                            .merges())
                    .containsExactly(
                            new Merge(1, AccountId.of(1), 1L, bridge),
                            new Merge(1, AccountId.of(10), 3L, lowersTheLabel));
        }
    }

    @Test
    void onePairThatFillsAWindowCostsAFewMessagesForEachPartition() {
        int partitions = 16;
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, partitions)) {
            WindowRun run = harness.run(LongStream.range(0, 50_000)
                    .mapToObj(index -> new Link(ANN, DEV, 50_000 - index, ""))
                    .toList());

            assertThat(run.messages()).isLessThanOrEqualTo(10L * partitions);
            assertThat(reader(harness, 0).path(ANN, DEV).links()).containsExactly(new Link(ANN, DEV, 1, ""));
        }
    }

    /** Pairs come up to four times, either way round, with other kinds, and at times that may tie. Some windows are nearly in order. */
    private static List<List<Link>> windowsWithRepeats(Random random) {
        int distinctTimes = random.nextBoolean() ? 4 : (int) WINDOW_MILLIS;
        List<List<Link>> windows = new ArrayList<>();
        for (List<Link> pairs : Graphs.randomWindows(random.nextLong(), WINDOWS)) {
            List<Link> links = new ArrayList<>();
            for (Link pair : pairs) {
                for (int copy = Math.max(0, random.nextInt(6) - 2); copy >= 0; copy--) {
                    long time = windows.size() * WINDOW_MILLIS + random.nextInt(distinctTimes);
                    links.add(
                            random.nextBoolean()
                                    ? new Link(pair.src(), pair.dst(), time, pair.kind())
                                    : new Link(pair.dst(), pair.src(), time, "copy " + copy));
                }
            }
            Collections.shuffle(links, random);
            if (random.nextBoolean()) {
                links.sort(Comparator.comparingLong(Link::time));
                for (int straggler = 0; straggler < links.size() / 20; straggler++) {
                    links.add(links.remove(random.nextInt(links.size())));
                }
            }
            windows.add(links);
        }
        return windows;
    }

    private static void assertRight(Harness harness, Kruskal kruskal, int window, AccountId account, int limit) {
        RingReader reader = reader(harness, window);
        AccountId label = harness.expected(window).get(account).label();
        assertThat(reader.path(account, label))
                .isEqualTo(new RingReader.Path(true, kruskal.path(account, label), true));
        assertThat(reader.history(account, limit)).contains(kruskal.history(window, account, limit));
        assertThat(reader.history(account, RingReader.MAX_MERGES))
                .contains(kruskal.history(window, account, RingReader.MAX_MERGES));
    }

    private static RingReader reader(Harness harness, int window) {
        return (RingReader) harness.reader(window);
    }
}
