package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.traffic.Giant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the stored heights as well as every read, and what a repair costs. */
class HeightRepairTest {

    private static final LocalRunner.Options OPTIONS = Harness.REPEATABLE;
    private static final int BATCH = 100;

    private final Meter meter = new Meter();

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("splits.first", 0), Integer.getInteger("splits.seeds", 24));
    }

    /** With a small {@link Effort}, searches are put off, trees of heights are replaced, and repairs are given up for rebuilds. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowShowsWhatIsLeft(int seed) {
        Random random = new Random(Keys.mix(seed));
        Effort effort = new Effort(
                Effort.LEAST_SMALL_RING, List.of(200, 400, 1_500, 100_000).get(seed % 4), 10 + random.nextInt(400));
        Contraction job = (random.nextBoolean() ? Contraction.withRemainder(4) : new Contraction()).with(effort);
        List<AccountId> ids = IntStream.range(0, 20 + random.nextInt(300))
                .mapToObj(number -> AccountId.parse((number % 3 == 0 ? "card:" : "") + number))
                .toList();
        try (RetractingRun run = new RetractingRun(
                StoredHeights.around(job),
                rulesFor(seed, random),
                LocalRunner.Options.defaults()
                        .withPartitions(1 + random.nextInt(5))
                        .withRestoreAtEverySuperstep(seed % 5 == 0))) {
            int windows = 40;
            for (int window = 0; window < windows || run.hasPending(); window++) {
                assertThat(window).isLessThan(windows + 175);
                run.spare(seed / 4 % 2 == 0 ? 1_000 : List.of(0, 0, 0, 12, 50).get(random.nextInt(5)));
                if (window < windows) {
                    if (seed % 3 == 0) {
                        SplitTest.addRandomInput(run, ids, random);
                    } else {
                        addNearbyLinks(run, ids, random);
                    }
                    if (random.nextInt(12) == 0) {
                        run.loseHeap(0);
                    }
                }
                run.close(window < windows ? 1 + random.nextInt(5) : 40);
            }
            IntStream.range(0, run.window()).forEach(window -> assertExact(run, window));
            PathsAfterRemovalsTest.assertNoneNeedsASearchOnceFloodsHaveEnded(run);
        }
    }

    @Test
    void removalsCostTheSameInAGiantOfAnySize() {
        assertThat(messagesOfRemovals(100_000)).isLessThan(2 * messagesOfRemovals(5_000));
    }

    @ParameterizedTest
    @EnumSource(names = {"THIN", "BRIDGE", "HUB"})
    void otherShapesNeedNoRebuild(Giant.Kind kind) {
        try (RemovalCosts costs = new RemovalCosts(Effort.DEFAULT, giant(kind, 20_000), OPTIONS)) {
            List<RemovalCosts.Batch> batches = List.of(
                    costs.remove(BATCH),
                    costs.remove(BATCH),
                    kind == Giant.Kind.THIN ? costs.remove(BATCH) : costs.removeKeystone(),
                    costs.remove(BATCH));

            assertThat(batches).noneMatch(RemovalCosts.Batch::wasGivenUp);
            assertThat(costs.check()).isGreaterThan(10_000);
        }
    }

    /** The rebuild drops all trees of heights, and the next repair starts new ones in the same rows. */
    @Test
    void twoPartsThatAreTooLargeToSearchGoToARebuildEarly() {
        Effort effort = new Effort(16, 8_000, 1 << 17);
        try (RemovalCosts costs = new RemovalCosts(effort, giant(Giant.Kind.BRIDGE, 40_000), OPTIONS)) {
            assertThat(costs.remove(BATCH).wasGivenUp()).isFalse();

            assertThat(costs.removeKeystone().log()).anyMatch(line -> line.contains("given up for two large parts"));
            assertThat(costs.remove(BATCH).wasGivenUp()).isFalse();
            assertThat(costs.check()).isGreaterThan(30_000);
        }
    }

    @Test
    void aHubWithAMajorShareOfAllLinksGoesToARebuildUnsearched() {
        Effort effort = new Effort(16, 20_000, 1 << 17).preparing(8_192, 1_000_000);
        Giant giant = new Giant(Giant.Kind.HUB, 200_000, BATCH, 1);
        try (RemovalCosts costs = new RemovalCosts(effort, RemovalCosts.Graph.of(giant), OPTIONS.withPartitions(1))) {
            assertThat(costs.removeKeystone().log())
                    .anyMatch(line -> line.startsWith("A rebuild begins"))
                    .noneMatch(line -> line.startsWith("A slice"));
            assertThat(costs.check()).isGreaterThan(150_000);
        }
    }

    /** Retracting a bad feed starts a rebuild. Meanwhile each window removes one link of the giant and adds another. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theSecondForestIsRepairedOnceAndKeepsItsTrees(int seed) {
        Random random = new Random(seed);
        int accounts = 400;
        meter.start();
        Job job = StoredHeights.around(new Contraction().with(new Effort(16, 1_500, 200)));
        try (RetractingRun run =
                new RetractingRun(meter.around(JobPlan.of(job, Map.of())), OPTIONS.withPartitions(2))) {
            IntStream.range(0, 2 * accounts).forEach(link -> run.link(link / 2, random.nextInt(accounts)));
            run.close(1);
            IntStream.range(0, 3_000).forEach(link -> run.link(-1 - link % 300, random.nextInt(accounts)));
            run.retractSeen(RetractingRun.WINDOW_MILLIS, 2 * RetractingRun.WINDOW_MILLIS);
            List<String> log = new ArrayList<>();
            while (log.stream().noneMatch(line -> line.startsWith("The rebuilt forest takes over"))) {
                assertThat(run.window()).as("after %s", log).isLessThan(200);
                run.spare(run.window() % 2 == 0 ? 10 : 100);
                run.close(4);
                log.addAll(meter.takeLog());
                Link link = run.links.get(random.nextInt(2 * accounts));
                run.retractPair(link.src(), link.dst(), null);
                run.link(random.nextInt(accounts), random.nextInt(accounts));
            }

            assertThat(log)
                    .filteredOn(line -> line.startsWith("A rebuild begins"))
                    .hasSize(1);
            assertThat(log)
                    .filteredOn(line -> line.startsWith("A repair of the second forest"))
                    .singleElement()
                    .asString()
                    .doesNotContain("given up");
            int last = run.window() - 1;
            SplitChecks.assertExact(run, last, random);
            assertThat(StoredHeights.assertInvariant(
                            run.runner.open(last), run.truth(last).links()))
                    .isPositive();
        }
    }

    /**
     * The rings are equally large, so an absorbed ring's tree of heights may be the stronger one, and take over the other ring's
     * accounts.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void ringsWithTreesOfTheirOwnMergeAndPartAgain(int seed) {
        Random random = new Random(seed);
        int rings = 4;
        int size = 40;
        try (RetractingRun run = meteredRun()) {
            IntStream.range(0, rings * size).forEach(account -> {
                run.link(account, account / size * size + (account + 1) % size);
                run.link(account, account / size * size + random.nextInt(size));
            });
            List<Link> bridges = new ArrayList<>();
            while (run.window() < 60) {
                run.spare(List.of(0, 8, 1_000).get(random.nextInt(3)));
                if (bridges.size() < 2 + random.nextInt(3)) {
                    run.link(random.nextInt(rings * size), random.nextInt(rings * size));
                    bridges.add(run.links.getLast());
                } else {
                    Link bridge = bridges.remove(random.nextInt(bridges.size()));
                    run.retractPair(bridge.src(), bridge.dst(), null);
                }
                Link any = run.links.get(random.nextInt(run.links.size()));
                run.retractPair(any.src(), any.dst(), null);
                run.close(1 + random.nextInt(3));
            }

            IntStream.range(0, run.window()).forEach(window -> assertExact(run, window));
            assertThat(IntStream.range(0, run.window())
                            .map(window -> StoredHeights.assertInvariant(
                                    run.runner.open(window), run.truth(window).links())))
                    .anyMatch(ranked -> ranked > 2 * size);
            assertNoneGivenUp();
        }
    }

    /** A busy account's links are stored in its neighbours' partitions, so each read of such an account leads to further pages. */
    @Test
    void aSearchThatGoesRoundACycleOfBusyAccountsEnds() {
        try (RetractingRun run = new RetractingRun(StoredHeights.around(new Contraction()), OPTIONS)) {
            run.link(IntStream.range(0, 3_000)
                    .mapToObj(index ->
                            new Link(AccountId.of(index % 3), AccountId.of((index + 1) % 3), index, "k" + index % 7))
                    .toList());
            run.link(0, 3);
            run.retractPair(AccountId.of(0), AccountId.of(3), null);
            run.close(1);

            assertThat(run.close(1).supersteps()).isLessThan(60);
            assertThat(run.hasPending()).isFalse();
            assertExact(run, 1);
        }
    }

    /** The small ring was once as large as the other, and has had more trees since, which makes its tree the stronger. */
    @Test
    void aRingThatAbsorbsAStrongerTreeGetsANewOne() {
        try (RetractingRun run = meteredRun()) {
            linkBand(run, 0, 80);
            linkBand(run, 100, 100);
            run.retractPair(AccountId.of(40), AccountId.of(41), null);
            run.retractPair(AccountId.of(105), AccountId.of(106), null);
            for (int last = 199; last >= 120; last--) {
                run.retractAccount(AccountId.of(last));
                run.close(1);
            }
            run.link(79, 119);
            run.close(1);
            run.retractPair(AccountId.of(110), AccountId.of(111), null);
            run.close(1);
            run.retractPair(AccountId.of(79), AccountId.of(119), null);
            run.close(1);
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            IntStream.range(run.window() - 4, run.window()).forEach(window -> assertExact(run, window));
            assertNoneGivenUp();
        }
    }

    /** Links each account to the next two. */
    private static void linkBand(RetractingRun run, int first, int count) {
        for (int account = first; account < first + count - 2; account++) {
            run.link(account, account + 1);
            run.link(account, account + 2);
        }
    }

    private RetractingRun meteredRun() {
        meter.start();
        Job job = StoredHeights.around(new Contraction());
        return new RetractingRun(meter.around(JobPlan.of(job, Map.of())), OPTIONS.withPartitions(3));
    }

    /** Checks that no repair was given up, since the rebuild that follows would hide a search that never ends. */
    private void assertNoneGivenUp() {
        assertThat(meter.takeLog()).isNotEmpty().noneMatch(line -> line.contains("given up"));
    }

    private static long messagesOfRemovals(int accounts) {
        try (RemovalCosts costs = new RemovalCosts(Effort.DEFAULT, giant(Giant.Kind.RANDOM, accounts), OPTIONS)) {
            var _ = costs.remove(BATCH);
            var _ = costs.finishBackgroundWork();
            long messages = IntStream.range(0, 3)
                    .mapToLong(_ -> costs.remove(BATCH).costs().get(Meter.Cost.MESSAGES))
                    .sum();
            assertThat(costs.check()).isGreaterThan(accounts / 2);
            return messages;
        }
    }

    private static RemovalCosts.Graph giant(Giant.Kind kind, int accounts) {
        return RemovalCosts.Graph.of(new Giant(kind, accounts, 4 * BATCH, 1));
    }

    private static BindingOracle rulesFor(int seed, Random random) {
        boolean hasCaps = seed % 7 >= 5;
        return new BindingOracle(
                seed % 7 == 4 || seed % 7 == 5 ? List.of("") : List.of(),
                hasCaps ? Map.of(random.nextBoolean() ? "*" : "card:", 2 + random.nextInt(4)) : Map.of(),
                RetractingRun.WINDOW_MILLIS);
    }

    /** Links between ids that are near each other make long thin rings of all sizes, which merge and split all the time. */
    private static void addNearbyLinks(RetractingRun run, List<AccountId> ids, Random random) {
        for (int count = random.nextInt(run.window() < 3 ? ids.size() : 12); count > 0; count--) {
            int src = random.nextInt(ids.size());
            int dst = (src + 1 + random.nextInt(random.nextInt(30) == 0 ? ids.size() : 3)) % ids.size();
            run.link(List.of(new Link(
                    ids.get(src), ids.get(dst), run.window() * RetractingRun.WINDOW_MILLIS + random.nextInt(50), "")));
        }
        run.tag(ids.get(random.nextInt(ids.size())), random.nextInt(3) > 0);
        for (int count = run.links.isEmpty() ? 0 : random.nextInt(8); count > 0; count--) {
            Link link = run.links.get(random.nextInt(run.links.size()));
            if (random.nextInt(8) == 0) {
                run.retractAccount(link.src());
            } else {
                run.retractPair(link.src(), link.dst(), null);
            }
        }
    }

    private static void assertExact(RetractingRun run, int window) {
        SplitChecks.assertExact(run, window, new Random(window));
        var _ = StoredHeights.assertInvariant(
                run.runner.open(window), run.truth(window).links());
    }
}
