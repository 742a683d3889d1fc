package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SplitTest {
    private static final Effort ONLY_REBUILDS = new Effort(Effort.LEAST_SMALL_RING, 1, 500);

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("splits.first", 0), Integer.getInteger("splits.seeds", 24));
    }

    /** With little effort, repairs are given up now and then, and go on in both forests while a rebuild lasts many windows. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadOfEveryWindowShowsWhatIsLeft(int seed) {
        Random random = new Random(Keys.mix(seed));
        Effort effort = new Effort(
                Effort.LEAST_SMALL_RING, List.of(60, 400, 1_500, 100_000).get(seed % 4), 10 + random.nextInt(100));
        Contraction job = (random.nextBoolean() ? Contraction.withRemainder(4) : new Contraction()).with(effort);
        String prefix = random.nextInt(4) == 0 ? "id" : "";
        List<AccountId> ids = IntStream.range(0, 20 + random.nextInt(300))
                .mapToObj(number -> AccountId.parse((number % 3 == 0 ? "card:" : prefix) + number))
                .toList();
        try (RetractingRun run = new RetractingRun(
                job,
                LocalRunner.Options.defaults()
                        .withPartitions(1 + random.nextInt(5))
                        .withRestoreAtEverySuperstep(seed % 5 == 0))) {
            int windows = seed / 4 % 2 == 0 ? 25 : 50;
            for (int window = 0; window < windows || run.hasPending(); window++) {
                assertThat(window).isLessThan(windows + 175);
                // With few to spare, repairs and slices go on over many passes and windows, whose links outdate them.
                int spare = seed / 4 % 2 == 0 ? 1_000 : List.of(0, 0, 0, 12, 50).get(random.nextInt(5));
                run.spare(spare);
                if (window < windows) {
                    addRandomInput(run, ids, random);
                }
                run.close(window < windows ? 1 + random.nextInt(5) : 40);
            }
            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, random));
        }
    }

    @Test
    void aRepairCostsTheSameInAGiantOfAnySize() {
        assertThat(messagesOfRepair(30_000)).isLessThan(2 * messagesOfRepair(300));
    }

    @Test
    void aHubThatHoldsTheLabelOfAGiantGoesInTheNextWindow() {
        try (RetractingRun run = new RetractingRun(
                new Contraction(), LocalRunner.Options.defaults().withPartitions(4))) {
            LongStream.range(1_001, 5_000).forEach(account -> run.link(1_000, account));
            run.close(1);
            for (long ring = 1; ring < 600; ring += 2) {
                run.link(ring, ring + 1);
                run.link(0, ring);
            }
            run.link(0, 2_000);
            run.retractAccount(AccountId.of(0));
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            SplitChecks.assertExact(run, 2, new Random(1));
        }
    }

    @Test
    void aCutBetweenTwoGiantsThatAnotherLinkJoinsNearbyMovesNoAccount() {
        try (RetractingRun run =
                new RetractingRun(new Contraction().with(new Effort(16, 1_000, 10)), LocalRunner.Options.defaults())) {
            LongStream.range(2, 6_000).forEach(account -> run.link(account, (account - 2) / 4 * 2 + account % 2));
            run.link(0, 1);
            run.close(1);
            run.link(4, 5);
            run.retractPair(AccountId.of(0), AccountId.of(1), null);
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            SplitChecks.assertExact(run, 2, new Random(1));
            assertThat(Contraction.reader(run.runner.open(2))
                            .path(AccountId.of(0), AccountId.of(1))
                            .links())
                    .hasSize(3);
        }
    }

    @Test
    void aCutBetweenTwoGiantsThatFarLinksJoinNeedsNoRebuild() {
        try (RetractingRun run =
                new RetractingRun(new Contraction().with(new Effort(16, 3_000, 10)), LocalRunner.Options.defaults())) {
            LongStream.range(2, 20_000).forEach(account -> run.link(account, (account - 2) / 4 * 2 + account % 2));
            run.link(0, 1);
            run.close(1);
            // Each leads from near the top of one tree to a leaf of the other.
            LongStream.range(2, 5_000).forEach(account -> run.link(account, 19_999 - account));
            run.retractPair(AccountId.of(0), AccountId.of(1), null);
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            SplitChecks.assertExact(run, 2, new Random(1));
        }
    }

    @Test
    void aRepairTrustsNoHookThatALaterPassMayDisplace() {
        try (RetractingRun run = new RetractingRun(new Contraction(), LocalRunner.Options.defaults())) {
            run.spare(0);
            LongStream.range(1, 200)
                    .filter(account -> account != 40)
                    .forEach(account -> run.link(account, account < 40 ? 0 : 40));
            run.retractPair(AccountId.of(0), AccountId.of(9), null);
            run.close(1);
            // The repair is under way while ever earlier links join the two stars. The last is of the account that is
            // cut off.
            for (int account = 1; account <= 9; account++) {
                run.link(List.of(new Link(
                        AccountId.of(account), AccountId.of(40), 2 * RetractingRun.WINDOW_MILLIS - account, "")));
            }
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(30);
                run.close(9);
            }

            assertThat(Contraction.reader(run.runner.open(run.window() - 1))
                            .path(AccountId.of(0), AccountId.of(40))
                            .links())
                    .isSubsetOf(run.truth(run.window() - 1).links().stream()
                            .flatMap(
                                    link -> Stream.of(link, new Link(link.dst(), link.src(), link.time(), link.kind())))
                            .toList());
        }
    }

    @Test
    void noPartitionHasToSearchAllTheRingsThatAHubGluedToAGiant() {
        try (RetractingRun run = new RetractingRun(
                new Contraction().with(new Effort(16, 30_000, 10)),
                LocalRunner.Options.defaults().withPartitions(32))) {
            LongStream.range(2, 30_000).forEach(account -> run.link(account, account / 2));
            run.close(1);
            run.link(LongStream.range(30_000, 50_000)
                    .mapToObj(account -> new Link(
                            AccountId.of(account),
                            AccountId.of(account % 2 == 0 ? 50_000 : account - 1),
                            RetractingRun.WINDOW_MILLIS,
                            ""))
                    .toList());
            run.link(50_000, 77);
            run.retractAccount(AccountId.of(50_000));
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            assertThat(Contraction.reader(run.runner.open(2)).components()).isEqualTo(10_001);
        }
    }

    @Test
    void aRebuildWaitsForRoomAndSaysSo() {
        try (RetractingRun run =
                new RetractingRun(new Contraction().with(ONLY_REBUILDS), LocalRunner.Options.defaults())) {
            run.runner.setSpare(
                    new PassHeadroom(10, Long.MAX_VALUE, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
            LongStream.range(0, 100).forEach(account -> run.link(account, account + 1));
            run.retractAccount(AccountId.of(50));
            IntStream.range(0, 5).forEach(_ -> run.close(10));
            assertThat(run.hasPending()).isTrue();
            assertThat(run.runner.open(4).total(Rebuild.LACKING_MEMORY)).isPositive();

            run.runner.setSpare(PassHeadroom.UNLIMITED);
            IntStream.range(0, 5).forEach(_ -> run.close(10));
            assertThat(run.hasPending()).isFalse();
            assertThat(run.runner.open(9).total(Rebuild.LACKING_MEMORY)).isZero();
            assertThat(run.runner.open(9).total(Finish.WAKE)).isEqualTo(Long.MAX_VALUE);
            SplitChecks.assertExact(run, 9, new Random(1));
        }
    }

    @Test
    void aClusterThatIsBehindRepairsWithoutHoldingAnyWindowForLong() {
        try (RetractingRun run = new RetractingRun(new Contraction(), LocalRunner.Options.defaults())) {
            run.spare(0);
            LongStream.range(0, 1_000).forEach(account -> run.link(account, account < 960 ? 0 : account - 1));
            run.retractPair(AccountId.of(959), AccountId.of(960), null);
            run.close(1);
            // Each window adds to the side that leaves.
            for (long added = 1_000; run.hasPending(); added++) {
                assertThat(run.window()).isLessThan(40);
                run.link(added, 980);
                assertThat(run.close(1).supersteps()).isLessThan(run.hasPending() ? 12 : 32);
            }

            assertThat(run.window()).isGreaterThan(4);
            SplitChecks.assertExact(run, run.window() - 1, new Random(1));
        }
    }

    @Test
    void aRingThatIsCutAndJoinedAgainInOneWindowHasNotGrown() {
        try (RetractingRun run = new RetractingRun(new Contraction(), LocalRunner.Options.defaults())) {
            LongStream.range(0, 9).forEach(account -> run.link(account, account + 1));
            run.retractPair(AccountId.of(4), AccountId.of(5), null);
            run.close(1);
            run.link(4, 5);
            run.close(1);

            assertThat(Contraction.reader(run.runner.open(1)).top(RingReader.Order.GROWTH, 1, Long.MAX_VALUE))
                    .as("the rings that grew")
                    .isEmpty();
        }
    }

    @Test
    void repeatedRebuildsLevelOff() {
        var options = LocalRunner.Options.defaults()
                .withPartitions(1)
                .withKeptWindows(2)
                .withPageBytes(8 << 20);
        try (LocalRunner runner =
                new LocalRunner(JobPlan.of(new Contraction().with(new Effort(16, 1, 100_000)), Map.of()), options)) {
            Random random = new Random(1);
            Rows links = new Rows(LinkRows.WIDTH);
            LongStream.range(1, 20_000)
                    .forEach(
                            account -> LinkRows.add(links, account, random.nextLong(account), random.nextLong(60_000)));
            runner.run(0, List.of(links));
            // Each writes about half a megabyte of hooks and old values.
            for (long rebuild = 0, window = 1; rebuild < 30; rebuild++) {
                RetractionRows rows = new RetractionRows();
                rows.addAccount(AccountId.of(19_999 - rebuild));
                runner.run(
                        window, List.of(rows.toRows(window * RetractingRun.WINDOW_MILLIS, 0, rows.summary(null, ""))));
                while (new RetractionReader(runner.open(window++)).appliedInAll() == rebuild) {
                    runner.run(window, List.of());
                }
                assertThat(Contraction.reader(runner.open(window - 1)).accounts())
                        .isEqualTo(19_999 - rebuild);
            }
        }
    }

    /** Returns the messages that a repair in a giant takes. An earlier removal gives the ring its heights, and is not counted. */
    private static long messagesOfRepair(int giant) {
        try (RetractingRun run = new RetractingRun(
                new Contraction(), LocalRunner.Options.defaults().withThreads(1))) {
            LongStream.range(1, giant).forEach(account -> run.link(0, account));
            run.retractPair(AccountId.of(0), AccountId.of(giant - 1L), null);
            IntStream.range(0, 3).forEach(_ -> run.close(1));
            run.link(giant, giant + 1L);
            run.link(giant, 0);
            run.retractPair(AccountId.of(0), AccountId.of(giant), null);
            run.close(1);
            long messages = run.close(1).messages();
            assertThat(run.hasPending()).isFalse();
            return messages;
        }
    }

    static void addRandomInput(RetractingRun run, List<AccountId> ids, Random random) {
        long start = run.window() * RetractingRun.WINDOW_MILLIS;
        // The first few ids are hubs, and likely labels.
        Supplier<AccountId> any = () -> ids.get(random.nextInt(random.nextInt(6) == 0 ? 4 : ids.size()));
        for (int batch = random.nextInt(4); batch > 0; batch--) {
            run.link(IntStream.rangeClosed(0, random.nextInt(ids.size() / (run.window() < 3 ? 2 : 10)))
                    .mapToObj(_ -> {
                        AccountId src = any.get();
                        Link link = !run.links.isEmpty() && random.nextInt(5) == 0
                                ? run.links.get(random.nextInt(run.links.size()))
                                : new Link(src, random.nextInt(20) == 0 ? src : any.get(), 0, "");
                        return new Link(
                                link.src(),
                                link.dst(),
                                start + random.nextInt(50),
                                random.nextInt(4) == 0 ? "card" : "");
                    })
                    .toList());
            IntStream.range(0, random.nextInt(12)).forEach(_ -> run.tag(any.get(), random.nextInt(3) > 0));
        }
        if (random.nextInt(8) == 0) {
            long from = random.nextInt(run.window() + 1) * RetractingRun.WINDOW_MILLIS;
            run.retractSeen(from, from + (1 + random.nextInt(4)) * RetractingRun.WINDOW_MILLIS);
            return;
        }
        for (int count = run.links.isEmpty() ? 0 : random.nextInt(5); count > 0; count--) {
            Link link = run.links.get(random.nextInt(run.links.size()));
            if (random.nextInt(3) == 0) {
                run.retractAccount(link.src());
            } else {
                run.retractPair(link.dst(), link.src(), random.nextBoolean() ? null : link.kind());
            }
        }
    }
}
