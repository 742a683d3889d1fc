package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.testing.Kruskal;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildTest {
    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("rebuilds.first", 0), Integer.getInteger("rebuilds.seeds", 12));
    }

    /** Slices are tiny, so pieces are filed over many windows, whose links join those and their old rings, and bring accounts back. */
    @ParameterizedTest
    @MethodSource("seeds")
    void piecesThatWereFiledEarlyAreExactInTheWindowOfTheSwitch(int seed) {
        Random random = new Random(Keys.mix(seed));
        int accounts = 100 + random.nextInt(300);
        try (RetractingRun run = rebuilding(6 + random.nextInt(10), 1 + random.nextInt(3), seed % 6 == 0)) {
            // Near links often make a split ring whole again.
            int reach = seed % 2 == 0 ? accounts : 2;
            Runnable link = () -> {
                int src = random.nextInt(accounts);
                run.link(src, (src + random.nextInt(reach)) % accounts);
            };
            for (int rebuild = 0; rebuild < 2; rebuild++) {
                IntStream.range(0, accounts / 3).forEach(_ -> link.run());
                run.close(1);
                random.ints(8, 0, accounts).forEach(account -> run.retractAccount(AccountId.of(account)));
                run.retractSeen(0, run.window() * RetractingRun.WINDOW_MILLIS);
                IntStream.range(0, accounts / 10).forEach(_ -> link.run());
                do {
                    run.spare(random.nextBoolean() ? 12 : 1_000);
                    IntStream.range(0, random.nextInt(8)).forEach(_ -> link.run());
                    run.tag(AccountId.of(random.nextInt(accounts)), /* added= */ true);
                    run.close(1 + random.nextInt(12));
                    assertThat(run.window()).isLessThan(400);
                } while (run.hasPending());
                run.close(1);

                IntStream.range(run.window() - 3, run.window())
                        .forEach(window -> SplitChecks.assertExact(run, window, random));
            }
        }
    }

    @Test
    void oldRingsThatAreJoinedAfterFilingHaveOneHeir() {
        // Each ring is a star of its own size, and loses account 19.
        assertExactWhileLinking(
                (run, first) ->
                        LongStream.range(1, 3 + first / 20 % 7).forEach(member -> run.link(first, first + member)),
                (run, first) -> run.link(first + 19, first + 39));
    }

    @Test
    void aRingThatIsWholeAgainAfterFilingHasItsLatestLabel() {
        assertExactWhileLinking((_, _) -> {}, (run, first) -> {
            run.link(first, first + 19);
            run.link(first, first - 2);
        });
    }

    @Test
    void noPassGrowsWithTheNumberOfPieces() {
        assertThat(mostMessagesOfAPass(8_000)).isLessThan(2 * mostMessagesOfAPass(1_000));
    }

    @Test
    void theSecondForestTakesNoMemoryForKeys() {
        // With keys and their index, it would take about 15 bytes more for each.
        int accounts = 400_000;
        var options = LocalRunner.Options.defaults()
                .withPartitions(1)
                .withKeptWindows(1)
                .withPageBytes(46L * accounts);
        try (LocalRunner runner =
                new LocalRunner(JobPlan.of(new Contraction().with(new Effort(16, 1, accounts)), Map.of()), options)) {
            Rows links = new Rows(LinkRows.WIDTH);
            LongStream.range(0, accounts).forEach(account -> LinkRows.add(links, account, account, 0));
            runner.run(0, List.of(links));
            RetractionRows rows = new RetractionRows();
            rows.addAccount(AccountId.of(0));
            runner.run(1, List.of(rows.toRows(RetractingRun.WINDOW_MILLIS, 0, rows.summary(null, ""))));
            IntStream.range(2, 12).forEach(window -> runner.run(window, List.of()));

            assertThat(Contraction.reader(runner.open(11)).accounts()).isEqualTo(accounts - 1);
        }
    }

    @Test
    void almostEmptyPartitionsStaySmallThroughRebuilds() {
        var options = LocalRunner.Options.defaults().withPartitions(4).withPageBytes(8 << 20);
        try (RetractingRun run = new RetractingRun(new Contraction().with(new Effort(16, 1, 1_000)), options)) {
            LongStream.range(0, 200).forEach(account -> run.link(account, account / 4));
            run.close(1);

            assertThatCode(() -> {
                        for (int account = 0; account < 12; account++) {
                            run.tag(AccountId.of(100 + account), /* added= */ true);
                            run.retractAccount(AccountId.of(account));
                            run.close(10);
                        }
                    })
                    .as("rebuilding in 2 MiB for each partition")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aRingThatLosesNoLinkKeepsItsEarliestLinks() {
        assertUntouchedRingIsEarliest(2);
    }

    @Test
    void soDoesOneOfTenThousand() {
        assertUntouchedRingIsEarliest(10_000);
    }

    @Test
    @KnownBug(fails = "the untouched ring's path is the earliest")
    void soDoesALargerOne() {
        assertUntouchedRingIsEarliest(10_001);
    }

    /** Links come before, during and after three rebuilds, out of order and with ties. Some that join are retracted, and the rest must not notice. */
    @ParameterizedTest
    @MethodSource("seeds")
    void pathsAndHistoriesOfUntouchedRingsAreAsIfNothingWasRebuilt(int seed) {
        Random random = new Random(Keys.mix(seed));
        List<AccountId> accounts = IntStream.range(0, 150)
                .mapToObj(id -> id % 3 == 0 ? AccountId.parse("card:" + id) : AccountId.of(id))
                .toList();
        List<List<Link>> windows = new ArrayList<>();
        try (RetractingRun run = rebuilding(20 + random.nextInt(100), 1 + random.nextInt(3), seed % 6 == 0)) {
            for (int rebuilds = 0; rebuilds < 3 || run.hasPending(); run.close(1 + random.nextInt(6))) {
                if (run.window() == 0 || !run.hasPending()) {
                    run.link(-1, -2 - rebuilds++);
                    run.retractAccount(AccountId.of(-1));
                }
                windows.add(random.ints(random.nextInt(12), 0, accounts.size())
                        .mapToObj(src -> new Link(
                                accounts.get(src),
                                accounts.get(src / 15 * 15 + random.nextInt(15)),
                                run.window() * RetractingRun.WINDOW_MILLIS + random.nextInt(3),
                                random.nextBoolean() ? "" : "device"))
                        .toList());
                windows.getLast().forEach(link -> run.link(List.of(link)));
            }
            Kruskal right = new Kruskal(windows, window -> run.truth(window).rings());
            for (int window = 0; window < run.window(); window++) {
                assertAsJoined(run, window, accounts, right, 1 + random.nextInt(15));
            }
        }
    }

    @Test
    void linksThatComeAndGoDoNotPushOutThoseThatStay() {
        try (RetractingRun run = rebuilding(1_000, 2, /* restores= */ false)) {
            for (long ring = 10; ring <= 200; ring += 10) {
                run.link(ring, ring + 1);
                run.close(1);
                run.link(ring + 1, ring + 2);
                run.link(-ring, -1);
            }
            for (int round = 0; round < 6; round++) {
                LongStream.rangeClosed(1, 20).forEach(ring -> run.link(-1, 10 * ring));
                LongStream.rangeClosed(1, 20)
                        .forEach(ring -> run.retractPair(AccountId.of(-1), AccountId.of(10 * ring), null));
                IntStream.range(0, 5).forEach(_ -> run.close(10));
            }

            RingReader reader = Contraction.reader(run.runner.open(run.window() - 1));
            assertThat(LongStream.rangeClosed(1, 20))
                    .allMatch(ring -> reader.path(AccountId.of(10 * ring), AccountId.of(10 * ring + 2))
                            .earliest());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aShortPathIsTheEarliestWithoutItsWholeRingHoweverManyKindsItsPairHas(int laterKinds) {
        try (RetractingRun run = rebuilding(100_000, 2, /* restores= */ false)) {
            run.link(List.of(new Link(AccountId.of(1), AccountId.of(0), 0, "z")));
            run.link(IntStream.range(0, laterKinds)
                    .mapToObj(kind -> new Link(AccountId.of(0), AccountId.of(1), 1, "k" + kind))
                    .toList());
            run.close(1);
            LongStream.range(2, 2_000).forEach(leaf -> run.link(0, leaf));
            run.link(-3, -4);
            run.retractAccount(AccountId.of(-4));
            IntStream.range(0, 5).forEach(_ -> run.close(10));

            CountingWindow last = new CountingWindow(run.runner.open(5), 0);
            assertThat(run.hasPending()).isFalse();
            assertThat(Contraction.reader(last)
                            .path(AccountId.of(1), AccountId.of(7))
                            .earliest())
                    .isTrue();
            assertThat(last.mostBytes()).isLessThan(100_000);
        }
    }

    @Test
    void linksThatJoinAgainAndAgainAreNotFiledForGood() {
        Query filed = new Query(
                "filed",
                Routing.BY_ADDRESS,
                (_, state) -> state.sets(new SetsSpec("retractions-v1")).read(SetsView.Position.START, -1, 1_000));
        Job job = flow -> {
            new Contraction()
                    .with(new Effort(Effort.LEAST_SMALL_RING, 1, 1_000))
                    .define(flow);
            flow.declare(filed);
        };
        try (RetractingRun run =
                new RetractingRun(job, LocalRunner.Options.defaults().withPartitions(1))) {
            for (int round = 0; round < 10; round++) {
                run.link(1, 2);
                run.retractPair(AccountId.of(1), AccountId.of(2), null);
                IntStream.range(0, 5).forEach(_ -> run.close(10));
            }
            Rows request = new Rows(1);
            request.add();
            Rows entries = run.runner.open(run.window() - 1).ask(filed, request).getFirst();

            assertThat(IntStream.range(0, entries.size())
                            .filter(row -> entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED)
                            .count())
                    .isBetween(1L, 2L);
        }
    }

    @Test
    void linksThatComeFasterThanTheHeapTakesThemAreJoinedInParts() {
        try (RetractingRun run = rebuilding(100, 2, /* restores= */ false)) {
            run.runner.setSpare(
                    new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, 8_192, _ -> 1_000, /* isBehind= */ false));
            Random random = new Random(1);
            LongStream.range(0, 50).forEach(account -> run.link(account, account + 1));
            run.retractAccount(AccountId.of(25));
            do {
                IntStream.range(0, 200).forEach(_ -> run.link(26 + random.nextInt(200), 26 + random.nextInt(200)));
                run.close(1);
                assertThat(run.window()).isLessThan(400);
            } while (run.hasPending());

            SplitChecks.assertExact(run, run.window() - 1, random);
        }
    }

    private static void assertUntouchedRingIsEarliest(int size) {
        try (RetractingRun run = rebuilding(100_000, 2, /* restores= */ false)) {
            LongStream.rangeClosed(2, size).forEach(account -> run.link(account / 2, account));
            run.link(-3, -4);
            run.retractAccount(AccountId.of(-4));
            IntStream.range(0, 5).forEach(_ -> run.close(10));

            assertThat(run.hasPending()).isFalse();
            assertThat(Contraction.reader(run.runner.open(4))
                            .path(AccountId.of(1), AccountId.of(size))
                            .earliest())
                    .as("the untouched ring's path is the earliest")
                    .isTrue();
        }
    }

    private static void assertAsJoined(
            RetractingRun run, int window, List<AccountId> accounts, Kruskal right, int limit) {
        RingReader reader = Contraction.reader(run.runner.open(window));
        run.truth(window).rings().forEach((account, ring) -> {
            if (accounts.contains(account) && account.equals(ring.label())) {
                assertHistory(reader.history(account, limit).orElseThrow(), right, window, limit);
            } else if (accounts.contains(account)) {
                assertThat(reader.path(account, ring.label()))
                        .isEqualTo(new RingReader.Path(true, right.path(account, ring.label()), true));
            }
        });
    }

    /**
     * Checks a history. A rebuild forgets whether an account that began alone was retracted in between, so its ring's
     * {@code formedWindow} may be null.
     */
    private static void assertHistory(RingReader.History found, Kruskal right, int window, int limit) {
        RingReader.History expected = right.history(window, found.label(), limit);
        List<RingReader.Merge> all =
                right.history(window, found.label(), RingReader.MAX_MERGES).merges();
        boolean beganAlone =
                !all.isEmpty() && !Long.valueOf(all.getLast().window()).equals(expected.formedWindow());
        Long formed = beganAlone && found.formedWindow() == null ? null : expected.formedWindow();
        assertThat(found)
                .isEqualTo(new RingReader.History(
                        expected.label(), expected.size(), formed, expected.merges(), expected.more(), true));
    }

    /** Splits rings that begin at each multiple of 20. Meanwhile, each window adds links to another two. */
    private static void assertExactWhileLinking(
            ObjLongConsumer<RetractingRun> lasting, ObjLongConsumer<RetractingRun> meanwhile) {
        try (RetractingRun run = rebuilding(30, 2, /* restores= */ false)) {
            LongStream.rangeClosed(1, 200).forEach(ring -> run.link(20 * ring, 20 * ring + 19));
            run.close(1);
            LongStream.rangeClosed(1, 200).forEach(ring -> lasting.accept(run, 20 * ring));
            run.retractSeen(0, RetractingRun.WINDOW_MILLIS);
            do {
                assertThat(run.window()).isLessThan(100);
                meanwhile.accept(run, 40L * run.window());
                run.close(1);
            } while (run.hasPending());

            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    /** Removes all links of a graph of so many pairs. */
    private static long mostMessagesOfAPass(int pairs) {
        try (RetractingRun run = rebuilding(200, 4, /* restores= */ false)) {
            run.link(LongStream.range(0, pairs)
                    .mapToObj(pair -> new Link(AccountId.of(2 * pair), AccountId.of(2 * pair + 1), 0, ""))
                    .toList());
            run.retractSeen(0, RetractingRun.WINDOW_MILLIS);
            run.close(1);
            // Marking has its own bound.
            run.runner.run(1, List.of());
            long most = 0;
            for (int window = 2; Contraction.reader(run.runner.open(window - 1)).components() < 2L * pairs; window++) {
                assertThat(window).isLessThan(400);
                most = Math.max(most, run.runner.run(window, List.of()).messages());
            }
            return most;
        }
    }

    private static RetractingRun rebuilding(int sliceEntries, int partitions, boolean restores) {
        return new RetractingRun(
                new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, 1, sliceEntries)),
                LocalRunner.Options.defaults()
                        .withThreads(1)
                        .withPartitions(partitions)
                        .withRestoreAtEverySuperstep(restores));
    }
}
