package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Specific cases of removals that are so large that they are prepared in slices. {@link PreparedRemovalTest} mixes them at random. */
class LargeRemovalTest {
    private static final Effort EFFORT = new Effort(Effort.LEAST_SMALL_RING, 4_000, 200).preparing(2, 100_000);
    private static final int HUB = 0;
    private static final int BAND = 10_000;
    private static final int OTHER_BAND = 50_000;

    private final Meter meter = new Meter();

    @Test
    void aHubFourTimesAsLargeTakesNoMoreHeap() {
        assertThat(heapToRetractHub(800)).isLessThan(heapToRetractHub(200) * 3 / 2);
    }

    @Test
    void aRemovalFromVeryManyRingsKeepsToTheHeap() {
        int heapKib = 256;
        meter.start();
        try (RetractingRun run = new RetractingRun(
                meter.around(JobPlan.of(new Contraction().with(Effort.DEFAULT.preparing(2, 100_000)), Map.of())),
                Harness.REPEATABLE.withPartitions(2))) {
            IntStream.range(0, 5_000).forEach(pair -> run.link(2L * pair, 2L * pair + 1));
            run.close(1);
            run.retractSeen(0, WINDOW_MILLIS);
            run.close(1);
            run.runner.setSpare(
                    new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, heapKib << 10, _ -> 1_000, /* isBehind= */ false));
            var _ = meter.takeCosts();
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(300);
                run.close(1);
            }

            assertThat(Contraction.reader(run.runner.open(run.window() - 1)).components())
                    .isEqualTo(10_000);
            assertThat(meter.takeCosts().get(Meter.Cost.HEAP_KIB)).isLessThan(2L * heapKib);
        }
    }

    @Test
    void manyLinksThatJoinedNothingCostTheSameBesideAGiantOfAnySize() {
        assertThat(messagesToRemoveChords(20_000)).isLessThan(2 * messagesToRemoveChords(200));
    }

    @Test
    void aFailureCostsOnlyASlice() {
        int undisturbed = windowsToRetractHub(Integer.MAX_VALUE);
        assertThat(undisturbed).isGreaterThan(12);

        assertThat(windowsToRetractHub(6)).isLessThan(2 * undisturbed);
    }

    /**
     * The first slice finds that two accounts stay connected by a later link. Once that link is retracted too, they must not stay
     * attached by their removed earlier links.
     */
    @Test
    void aRetractionByNameOvertakesOneByTime() {
        try (RetractingRun run = newRun()) {
            IntStream.of(-1, -2).forEach(account -> run.link(account, BAND + 1));
            run.close(1);
            linkHub(run, 400);
            IntStream.of(-1, -2).forEach(account -> run.link(account, BAND + 2));
            run.close(1);
            run.retractSeen(0, 2 * WINDOW_MILLIS);
            run.spare(20);
            IntStream.range(0, 4).forEach(_ -> run.close(1));
            IntStream.of(-1, -2)
                    .forEach(account -> run.retractPair(AccountId.of(account), AccountId.of(BAND + 2), null));
            while (new RetractionReader(run.runner.open(run.window() - 1)).appliedInAll() == 0) {
                run.close(1);
            }

            assertThat(run.truth(run.window() - 1).links())
                    .anyMatch(link -> link.src().equals(AccountId.of(HUB)));
            assertExact(run);
            finish(run, _ -> {});
        }
    }

    /**
     * An account that is cut off gets a link to a larger ring, which absorbs the hub's ring. The hub's other accounts, which the
     * slices have already proved connected, then have to leave too.
     */
    @Test
    void aLinkFromAStagedAccountToALargerRingMayComeAtAnyTime() {
        boolean wasPending = true;
        for (int delay = 0; wasPending; delay++) {
            try (RetractingRun run = newRun()) {
                linkBand(run, OTHER_BAND, 200);
                linkHub(run, 30);
                run.tag(AccountId.of(4), true);
                run.retractAccount(AccountId.of(HUB));
                run.spare(20);
                IntStream.rangeClosed(0, delay).forEach(_ -> run.close(1));
                wasPending = run.hasPending();
                run.link(1, OTHER_BAND + 100);

                finish(run, _ -> {});
            }
        }
    }

    /** A large removal must keep advancing in late windows, even if an occasional window has a little time to spare. */
    @Test
    void itGetsOnWhileMostWindowsAreLate() {
        assertThat(windowsToRetractHub(window -> window % 4 == 0 ? 12 : 0)).isLessThan(2 * windowsToRetractHub(_ -> 8));
    }

    @Test
    void itLeavesTheFirstLateWindowsAlone() {
        try (RetractingRun run = newRun()) {
            linkHub(run, 900);
            run.retractAccount(AccountId.of(HUB));
            run.spare(40);
            IntStream.range(0, 3).forEach(_ -> run.close(1));
            run.spare(0);

            assertThat(IntStream.range(0, 2).mapToLong(_ -> run.close(1).messages()))
                    .containsOnly(0L);
            assertThat(run.close(1).messages()).isPositive();
            run.spare(40);
            finish(run, _ -> {});
        }
    }

    @Test
    void itsPercentageRisesWhileALaterRetractionHasNone() {
        try (RetractingRun run = newRun()) {
            linkHub(run, 300);
            run.retractAccount(AccountId.of(HUB));
            run.spare(8);
            IntStream.range(0, 3).forEach(_ -> run.close(1));
            run.retractPair(AccountId.of(1), AccountId.of(2), null);
            List<Integer> percents = new ArrayList<>();
            run.close(1);
            finish(run, window -> {
                List<Retraction> both = new RetractionReader(run.runner.open(window - 1)).through(Long.MAX_VALUE, 2);
                if (both.getLast().stage() == Retraction.Stage.RELABELLING) {
                    percents.add(both.getLast().percent());
                    assertThat(both.getFirst().percent()).isZero();
                }
            });

            assertThat(percents).isSorted().allMatch(percent -> percent < 100);
            assertThat(percents.stream().distinct()).hasSizeGreaterThan(5);
            assertThat(percents.getLast()).isGreaterThan(70);
        }
    }

    /** Returns the heap that retracting a hub takes. An earlier removal gives the ring its heights, so that those are not counted. */
    private long heapToRetractHub(int pairs) {
        try (RetractingRun run = newRun()) {
            linkBand(run, BAND, 2_000);
            run.retractPair(AccountId.of(BAND + 900), AccountId.of(BAND + 300), null);
            IntStream.range(0, 20).forEach(_ -> run.close(1));
            linkHub(run, pairs);
            run.retractAccount(AccountId.of(HUB));
            run.close(1);
            var _ = meter.takeCosts();
            finish(run, _ -> {});
            return meter.takeCosts().get(Meter.Cost.HEAP_KIB);
        }
    }

    /**
     * Returns the messages that removing some redundant links of a giant takes. A first round gives the giant its heights, and is
     * not counted.
     */
    private long messagesToRemoveChords(int giant) {
        try (RetractingRun run = newRun()) {
            IntStream.range(1, giant).forEach(account -> run.link(account, account / 2));
            run.close(1);
            long messages = 0;
            for (int round = 0; round < 2; round++) {
                IntStream.range(100, 150).forEach(account -> run.link(account, account + 1));
                run.retractSeen(run.window() * WINDOW_MILLIS, Long.MAX_VALUE);
                run.close(1);
                messages = 0;
                while (run.runner.open(run.window() - 1).total(Finish.WAKE) != Long.MAX_VALUE) {
                    messages += run.close(1).messages();
                }
            }
            assertThat(run.hasPending()).isFalse();
            assertPreparedWithoutRebuild();
            return messages;
        }
    }

    private int windowsToRetractHub(int windowsPerFailure) {
        try (RetractingRun run = newRun()) {
            linkHub(run, 300);
            run.retractAccount(AccountId.of(HUB));
            run.spare(8);
            finish(run, window -> {
                if (window % windowsPerFailure == 0) {
                    run.loseHeap(1);
                }
            });
            return run.window();
        }
    }

    private int windowsToRetractHub(IntUnaryOperator spareInWindow) {
        try (RetractingRun run = newRun()) {
            linkHub(run, 300);
            run.retractAccount(AccountId.of(HUB));
            finish(run, window -> run.spare(spareInWindow.applyAsInt(window)));
            return run.window();
        }
    }

    private RetractingRun newRun() {
        meter.start();
        return new RetractingRun(
                meter.around(JobPlan.of(StoredHeights.around(new Contraction().with(EFFORT)), Map.of())),
                Harness.REPEATABLE.withPartitions(2));
    }

    /**
     * In one window the hub gets links to {@code pairs} accounts, and to one larger group. In the next, those accounts get a partner
     * each, and the group its own links.
     */
    private static void linkHub(RetractingRun run, int pairs) {
        IntStream.range(0, pairs).forEach(pair -> run.link(HUB, 2L * pair + 1));
        run.link(HUB, BAND);
        run.close(1);
        IntStream.range(0, pairs).forEach(pair -> run.link(2L * pair + 1, 2L * pair + 2));
        linkBand(run, BAND, 2 * pairs + 40);
        run.close(1);
    }

    /** Links each account to two much earlier ones, so that all paths are short. */
    private static void linkBand(RetractingRun run, int first, int count) {
        for (int number = 1; number < count; number++) {
            run.link(first + number, first + number / 2);
            run.link(first + number, first + number / 3);
        }
    }

    private void finish(RetractingRun run, IntConsumer beforeWindow) {
        do {
            assertThat(run.window()).isLessThan(300);
            beforeWindow.accept(run.window());
            run.close(1);
        } while (run.hasPending());
        assertExact(run);
        assertPreparedWithoutRebuild();
    }

    private void assertPreparedWithoutRebuild() {
        List<String> log = meter.takeLog();
        assertThat(log).anyMatch(line -> line.startsWith("The prepared removal takes effect"));
        assertThat(log).noneMatch(line -> line.startsWith("A rebuild begins"));
    }

    private static void assertExact(RetractingRun run) {
        int window = run.window() - 1;
        SplitChecks.assertExact(run, window, new Random(1));
        var _ = StoredHeights.assertInvariant(
                run.runner.open(window), run.truth(window).links());
    }
}
