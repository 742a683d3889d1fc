package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.knownbugs.KnownBug;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retractions are applied although room is short, or failures are frequent. */
class RepairProgressTest {
    private static final LocalRunner.Options OPTIONS =
            LocalRunner.Options.defaults().withPartitions(2);

    @Test
    void aSmallCutNeedsNoSpareRoom() {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            spare(run, 0, 1_000);
            run.link(1, 2);
            run.retractPair(AccountId.of(1), AccountId.of(2), null);

            assertAppliedWithin(run, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aLargerCutWaitsForRoomWithoutHoldingWindowsAndSaysSo(int spareSupersteps) {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            spare(run, 0, spareSupersteps);
            LongStream.range(0, 5_000)
                    .forEach(account -> run.link(account, account < 1_500 ? account - account % 5 : -1));
            LongStream.range(0, 300)
                    .forEach(ring -> run.retractPair(AccountId.of(5 * ring), AccountId.of(5 * ring + 1), null));
            IntStream.range(0, 10).forEach(_ -> run.close(10));
            for (int window = 0; window < 10; window++) {
                run.link(5L * window + 1, 5L * window + 7);
                assertThat(run.close(1).supersteps()).isLessThan(12);
                run.close(100);
            }
            assertThat(run.hasPending()).isTrue();
            assertThat(run.runner.open(run.window() - 1).total(Rebuild.LACKING_DISK))
                    .isPositive();
            assertThat(run.runner.open(run.window() - 1).total(Finish.WORK_AT_STAKE))
                    .isZero();

            // A rebuild would need twice as much.
            spare(run, 100_000, spareSupersteps);

            assertAppliedWithin(run, 15);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "20, false", "2, true"})
    void ringsWithScatteredIdsGetTheirNextLabelsWithoutARebuild(int rings, boolean restores) {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS.withRestoreAtEverySuperstep(restores))) {
            spare(run, 10_000, 1_000);
            LongStream.range(0, 12_000).forEach(account -> run.link(account, account % 3));
            for (long ring = 1; ring <= rings; ring++) {
                long centre = 1_000_000 * ring;
                LongStream.rangeClosed(1, 200).forEach(leaf -> run.link(centre, centre - leaf));
                run.link(centre, -ring);
                run.retractPair(AccountId.of(centre), AccountId.of(-ring), null);
                run.retractAccount(AccountId.of(centre - 200));
            }

            assertAppliedWithin(run, 3);
            assertThat(Contraction.reader(run.runner.open(run.window() - 1))
                            .lookup(AccountIds.of(AccountId.of(1_000_000)))
                            .labels()
                            .get(0))
                    .isEqualTo(AccountId.of(1_000_000 - 199));
        }
    }

    @Test
    void aRebuildThatOnlyTidiesGivesWayOnceItLacksRoom() {
        Effort soonUntidy = new Effort(16, 200, 4);
        try (RetractingRun run = new RetractingRun(new Contraction().with(soonUntidy), OPTIONS)) {
            LongStream.range(0, 400).forEach(account -> run.link(1_000 + account, 1_000));
            while (run.window() == 0 || run.runner.open(run.window() - 1).total(Finish.WAKE) == Long.MAX_VALUE) {
                assertThat(run.window()).isLessThan(500);
                LongStream.rangeClosed(1, 12).forEach(leaf -> run.link(0, leaf));
                run.retractPair(AccountId.of(0), AccountId.of(1), null);
                assertAppliedWithin(run, 3);
            }
            spare(run, 0, 1_000);
            long start = run.window() * RetractingRun.WINDOW_MILLIS;
            run.link(50, 51);
            run.retractSeen(start, Long.MAX_VALUE);

            assertAppliedWithin(run, 5);
        }
    }

    @Test
    void failuresThatComeMoreOftenThanARepairTakesDoNotStarveARetraction() {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            run.spare(0);
            LongStream.range(0, 200).forEach(account -> run.link(account, account + 1));
            run.retractAccount(AccountId.of(100));
            do {
                assertThat(run.window()).isLessThan(200);
                run.close(1);
                if (run.window() % 6 == 0) {
                    run.loseHeap(1);
                }
            } while (run.hasPending());

            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void suchFailuresStarveNoneWhereARebuildHasNoRoom(int windowsApart) {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            spare(run, 0, 0);
            LongStream.range(0, 200).forEach(account -> run.link(account, account + 1));
            run.retractAccount(AccountId.of(100));
            do {
                assertThat(run.window()).isLessThan(200);
                run.close(1);
                if (run.window() % windowsApart == 0) {
                    run.loseHeap(1);
                }
            } while (run.hasPending());
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    /** Each window's retractions fit a repair. They pile up behind that of a chain, and together they do not. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void retractionsThatHavePiledUpArePreparedInSlicesWhereARebuildHasNoRoom(boolean byName, boolean bySeen) {
        try (RetractingRun run = pileUp(byName, bySeen)) {
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(300);
                run.link(1_000 + run.window(), 1_500 + run.window());
                run.close(1 + run.window() % 3);
                if (new RetractionReader(run.runner.open(run.window() - 1)).appliedHere() > 0) {
                    SplitChecks.assertExact(run, run.window() - 1, new Random(1));
                }
            }
            run.close(1);

            assertThat(run.runner.open(run.window() - 1).total(Rebuild.LACKING_MEMORY))
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRebuildTakesOverFromSuchSlicesOnceItHasRoom(int windowsWithoutRoom) {
        try (RetractingRun run = pileUp(/* byName= */ true, /* bySeen= */ true)) {
            IntStream.range(0, windowsWithoutRoom).forEach(_ -> run.close(1));
            assertThat(run.hasPending()).isTrue();

            run.spare(1_000);

            assertAppliedWithin(run, 40);
        }
    }

    /** The way round the cycle takes more supersteps than a repair may have while there is room for a rebuild. */
    @Test
    void aLongChainIsLeftToARebuildOnlyIfEveryPartitionHasRoomForOne() {
        int length = 1_400;
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            LongStream.range(0, length).forEach(account -> run.link(account, (account + 1) % length));
            run.retractPair(AccountId.of(0), AccountId.of(1), null);
            // That is enough for the smaller partition, and not for the larger.
            spare(run, (long) Rebuild.DISK_PER_ACCOUNT * length / 2, 1_000);
            IntStream.range(0, 8).forEach(_ -> run.close(10));

            assertThat(run.hasPending()).as("the pair is pending").isFalse();
            SplitChecks.assertLabels(run, run.window() - 1);
        }
    }

    @Test
    void aHubThatIsTooLargeForOneRepairGoesWhereARebuildHasNoRoom() {
        try (RetractingRun run = new RetractingRun(new Contraction().with(new Effort(16, 600, 1_000)), OPTIONS)) {
            spare(run, 30_000, 1_000);
            LongStream.rangeClosed(1, 1_000).forEach(account -> run.link(0, account));
            run.retractAccount(AccountId.of(0));
            IntStream.range(0, 40).forEach(_ -> run.close(3));

            assertThat(run.hasPending()).as("the hub is pending").isFalse();
        }
    }

    @Test
    void aRepairThatKeepsLackingMemoryGivesWayToARebuildThatNeedsLess() {
        assertThat(arePairsPendingWith(100_000)).as("the pairs are pending").isFalse();
    }

    @Test
    @KnownBug(fails = "the pairs are pending")
    void manySmallCutsAreAppliedWithRoomForNeither() {
        assertThat(arePairsPendingWith(10_000)).as("the pairs are pending").isFalse();
    }

    @Test
    void steadyRepairsDoNotUseUpTheRoomForAFirstRebuild() {
        try (RetractingRun run =
                new RetractingRun(new Contraction().with(new Effort(16, 1_000, 100_000)), OPTIONS.withPartitions(1))) {
            spareMemory(run, 200_000);
            LongStream.range(0, 6_000).forEach(pair -> run.link(2 * pair, 2 * pair + 1));
            while (run.window() < 32) {
                run.retractSeen(0, 20L * (run.window() + 1));
                run.close(10);
            }
            spareMemory(run, 0);
            run.retractSeen(0, 2_000);
            IntStream.range(0, 6).forEach(_ -> run.close(10));

            assertThat(Contraction.reader(run.runner.open(run.window() - 1)).components())
                    .isEqualTo(8_000);
        }
    }

    /** A row of heights for every account would take 160,000 bytes in each partition, which is more than is spare here. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "40000, 0", "40000, 20000"})
    void cutsNeedNoMemoryForTheHeightsOfAllAccounts(int ringSize, long memoryBytes) {
        try (RetractingRun run = new RetractingRun(new Contraction().with(new Effort(16, 100_000, 1_000)), OPTIONS)) {
            spareMemory(run, memoryBytes);
            LongStream.range(2, 40_000).forEach(account -> run.link(account, account < ringSize ? account / 2 : -1));
            for (long account = ringSize - 1L; account > ringSize / 2; account -= ringSize / 7) {
                run.retractPair(AccountId.of(account), AccountId.of(account / 2), null);
                assertAppliedWithin(run, 4);
            }
        }
    }

    /** The ring is a long chain, so a search from its far end finds no height until the flood has come near. */
    @Test
    void aCutThatNeedsManyHeightsWaitsForTheirMemoryAndSaysSo() {
        try (RetractingRun run = new RetractingRun(new Contraction().with(new Effort(16, 2_000, 1_000)), OPTIONS)) {
            spareMemory(run, 0);
            Random random = new Random(1);
            LongStream.range(0, 24_000).forEach(link -> run.link(link / 3, link / 3 + 1 + random.nextInt(200)));
            Stream.of(run.links.getFirst(), run.links.getLast())
                    .forEach(link -> run.retractPair(link.src(), link.dst(), null));
            IntStream.range(0, 10).forEach(_ -> run.close(3));

            assertThat(run.hasPending()).isTrue();
            assertThat(run.close(1).supersteps()).isLessThan(12);
            assertThat(run.runner.open(run.window() - 1).total(Rebuild.LACKING_MEMORY))
                    .isBetween(1L, 8_200L * HeightKeeper.MEMORY_PER_ACCOUNT);
            // Give it enough memory for the heights, but less than a rebuild would need.
            spareMemory(run, 40_000);
            assertAppliedWithin(run, 3);
        }
    }

    private static void spareMemory(RetractingRun run, long bytes) {
        run.runner.setSpare(new PassHeadroom(bytes, Long.MAX_VALUE, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
    }

    private static boolean arePairsPendingWith(long memoryBytes) {
        try (RetractingRun run = new RetractingRun(new Contraction(), OPTIONS)) {
            spareMemory(run, memoryBytes);
            LongStream.range(0, 1_500).forEach(pair -> run.link(2 * pair, 2 * pair + 1));
            run.retractSeen(0, RetractingRun.WINDOW_MILLIS);
            IntStream.range(0, 4).forEach(_ -> run.close(10));
            assertThat(run.hasPending()).as("the wait for a lack that may pass").isTrue();

            IntStream.range(0, 8).forEach(_ -> run.close(10));
            return Contraction.reader(run.runner.open(run.window() - 1)).components() != 3_000;
        }
    }

    private static RetractingRun pileUp(boolean byName, boolean bySeen) {
        RetractingRun run = new RetractingRun(new Contraction().with(new Effort(16, 600, 1_000)), OPTIONS);
        spare(run, 0, 0);
        LongStream.range(0, 60).forEach(account -> run.link(account, account + 1));
        run.retractAccount(AccountId.of(30));
        run.close(1);
        for (long first = 1_000; run.window() < 20; first += 50) {
            for (long account = first; account < first + 24; account += 2) {
                run.link(account, account + 1);
                if (byName) {
                    run.link(-account, -account - 1);
                    run.retractAccount(AccountId.of(-account));
                }
            }
            if (bySeen) {
                run.retractSeen(run.window() * RetractingRun.WINDOW_MILLIS, Long.MAX_VALUE);
            }
            run.close(1);
            if (run.window() % 3 == 0) {
                run.loseHeap(1);
            }
        }
        spare(run, 0, 1_000);
        return run;
    }

    private static void spare(RetractingRun run, long roomBytes, int supersteps) {
        // The marking needs some disk too.
        run.runner.setSpare(new PassHeadroom(
                roomBytes,
                Math.max(16_000, roomBytes),
                Long.MAX_VALUE,
                _ -> supersteps,
                /* isBehind= */ supersteps == 0));
    }

    private static void assertAppliedWithin(RetractingRun run, int windows) {
        int limit = run.window() + windows;
        do {
            assertThat(run.window()).isLessThan(limit);
            run.close(1);
        } while (run.hasPending());
        SplitChecks.assertExact(run, run.window() - 1, new Random(1));
    }
}
