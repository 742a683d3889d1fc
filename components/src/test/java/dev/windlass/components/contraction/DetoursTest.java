package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests removals in rings that are so deep that waiting for heights to flood them would take too long. */
class DetoursTest {
    /** The length of the strip of accounts, which no flood of heights covers within a test. */
    private static final int LENGTH = 2_200;

    private static final int FIRST_CHANGE = 6;
    private static final int LAST_CHANGE = 30;

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("detours.first", 0), Integer.getInteger("detours.seeds", 10));
    }

    @Test
    void removalsInAGridDoNotWaitForItsFlood() {
        Giant grid = new Giant(Giant.Kind.GRID, 250_000, 500, 1);
        try (RemovalCosts costs =
                new RemovalCosts(Effort.DEFAULT, RemovalCosts.Graph.of(grid), Harness.REPEATABLE.withPartitions(4))) {
            costs.spare(12, Long.MAX_VALUE);
            RemovalCosts.Batch first = costs.remove(100);
            List<RemovalCosts.Batch> later = List.of(costs.remove(100), costs.remove(100));

            assertThat(first.wasGivenUp()).isFalse();
            assertThat(first.costs().get(Cost.SUPERSTEPS)).isLessThan(250);
            assertThat(later).allMatch(batch -> batch.costs().get(Cost.SUPERSTEPS) < 120);
            assertThat(costs.check()).isGreaterThan(240_000);
        }
    }

    /**
     * Links come and go in two short stretches of a long strip, far from its anchor. So gaps overlap, pieces are cut off by several
     * links at once, and new links reach pieces that are about to leave. The strip often parts there, and is mended again.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowOfALongStripShowsWhatIsLeft(int seed) {
        Random random = new Random(Keys.mix(seed));
        int width = 2 + seed % 3;
        try (RetractingRun run = new RetractingRun(
                JobPlan.of(StoredHeights.around(new Contraction()), Map.of()),
                Harness.REPEATABLE.withPartitions(1 + random.nextInt(4)))) {
            Strip strip = new Strip(run, width);
            strip.linkAll(0, width * LENGTH);
            run.close(1);
            run.spare(8);
            strip.retract(0, /* isAcross= */ false);
            while (run.window() < LAST_CHANGE || run.hasPending()) {
                assertThat(run.window()).isLessThan(400);
                if (run.window() >= FIRST_CHANGE && run.window() < LAST_CHANGE) {
                    strip.change(width * LENGTH - (random.nextBoolean() ? 180 : 360), random);
                    run.spare(List.of(14, 40, 300).get(random.nextInt(3)));
                    if (random.nextInt(15) == 0) {
                        run.loseHeap(0);
                    }
                }
                run.close(1 + random.nextInt(2));
            }

            for (int window = 1; window < run.window(); window++) {
                SplitChecks.assertLabels(run, window);
                var _ = StoredHeights.assertInvariant(
                        run.runner.open(window), run.truth(window).links());
            }
        }
    }

    /**
     * A long grid of accounts, {@code width} wide. Each account has a link along the strip, and all but the last of a row have one
     * across.
     */
    private record Strip(RetractingRun run, int width) {
        void change(int first, Random random) {
            int stretch = 3 * width;
            if (random.nextInt(3) == 0) {
                linkAll(first, first + stretch);
                return;
            }
            if (random.nextInt(4) == 0) {
                // Two whole rows are cut off, so that the ends on either side have lost different accounts.
                for (int account = first; account < first + width; account++) {
                    retract(account, /* isAcross= */ false);
                    retract(account + 2 * width, /* isAcross= */ false);
                }
                return;
            }
            for (int count = random.nextInt(2 * stretch); count > 0; count--) {
                int account = first + random.nextInt(stretch);
                if (random.nextInt(5) == 0) {
                    run.link(account, neighbourOf(account, random.nextBoolean()));
                } else if (random.nextInt(20) == 0) {
                    run.retractAccount(AccountId.of(account));
                } else {
                    retract(account, random.nextInt(3) == 0);
                }
            }
        }

        void linkAll(int from, int to) {
            for (int account = from; account < to; account++) {
                run.link(account, neighbourOf(account, /* isAcross= */ false));
                run.link(account, neighbourOf(account, /* isAcross= */ true));
            }
        }

        void retract(int account, boolean isAcross) {
            run.retractPair(AccountId.of(account), AccountId.of(neighbourOf(account, isAcross)), null);
        }

        private int neighbourOf(int account, boolean isAcross) {
            return isAcross && (account + 1) % width != 0 ? account + 1 : account + width;
        }
    }
}
