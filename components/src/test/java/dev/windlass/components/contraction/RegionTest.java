package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A removal costs in proportion to what it cuts off, even in a ring without heights, and even if one piece is larger than a search
 * can hold.
 */
class RegionTest {
    private static final int HUB = 0;
    private static final int PIECE = 100_000;
    private static final int GIANT = 200_000;

    /** With this effort, one search sees at most 400 accounts. */
    private static final Effort LITTLE = new Effort(16, 800, 1 << 17).preparing(8_192, 100_000);

    private final Meter meter = new Meter();
    private final Random random = new Random(1);

    /** In each ring of 16, eight accounts lose their link to the hub. Each account that leaves is read once more, for the move. */
    @Test
    void theEndsOfAHubReadEachAccountAboutOnce() {
        int rings = 600;
        try (RetractingRun run = newRun(Effort.DEFAULT.preparing(100, 100_000), 4)) {
            linkRandomly(run, GIANT, 20_000);
            plantTreeNear(run, GIANT);
            IntStream.range(0, 16 * rings)
                    .forEach(number -> run.link(1 + number, 1 + number / 16 * 16 + (number + 1) % 16));
            run.close(1);
            IntStream.range(0, 8 * rings).forEach(number -> run.link(HUB, 1 + 2L * number));
            IntStream.range(0, 300).forEach(number -> run.link(HUB, GIANT + 30L * number));
            run.retractAccount(AccountId.of(HUB));
            run.close(1);
            var _ = meter.takeCosts();
            run.spare(200);

            applyAll(run);

            assertThat(meter.takeCosts().get(Meter.Cost.LOOKUPS)).isLessThan(3L * 16 * rings);
            assertExactWithoutRebuild(run);
        }
    }

    /** An earlier removal gives the ring a tree of heights, whose anchor is then on the side of that removal. */
    @ParameterizedTest
    @CsvSource({"0, 1", "100000, 1", "200000, 1", "100000, 5", "200000, 5"})
    void aPieceThatIsTooLargeForOneSearchTakesNoRebuild(int sideOfAnchor, int bridges) {
        try (RetractingRun run = newRun(LITTLE, 8)) {
            linkRandomly(run, GIANT, 10_000);
            linkRandomly(run, PIECE, 700);
            IntStream.range(0, bridges).forEach(bridge -> run.link(GIANT + 7L * bridge, PIECE + 7L * bridge));
            if (sideOfAnchor != 0) {
                plantTreeNear(run, sideOfAnchor + 600);
            }
            IntStream.range(0, bridges)
                    .forEach(bridge -> run.retractPair(
                            AccountId.of(GIANT + 7L * bridge), AccountId.of(PIECE + 7L * bridge), null));

            applyAll(run);

            assertExactWithoutRebuild(run);
        }
    }

    @Test
    void twoHalvesPartWhereARebuildHasNoRoom() {
        try (RetractingRun run = newRun(LITTLE, 8)) {
            leaveNoRoomForRebuild(run, 10_000);
            linkRandomly(run, GIANT, 700);
            linkRandomly(run, PIECE, 700);
            run.link(GIANT, PIECE);
            run.retractPair(AccountId.of(GIANT), AccountId.of(PIECE), null);

            applyAll(run);

            assertExactWithoutRebuild(run);
        }
    }

    @Test
    void aLongChainIsCutWhereARebuildHasNoRoom() {
        try (RetractingRun run = newRun(Effort.DEFAULT, 2)) {
            leaveNoRoomForRebuild(run, 30_000);
            linkRandomly(run, GIANT, 2_000);
            IntStream.range(0, 600).forEach(number -> run.link(GIANT - number, GIANT - number - 1L));
            run.retractPair(AccountId.of(GIANT), AccountId.of(GIANT - 1), null);

            applyAll(run);

            assertExactWithoutRebuild(run);
        }
    }

    private RetractingRun newRun(Effort effort, int partitions) {
        meter.start();
        return new RetractingRun(
                meter.around(JobPlan.of(StoredHeights.around(new Contraction().with(effort)), Map.of())),
                LocalRunner.Options.defaults().withPartitions(partitions));
    }

    /** Leaves only {@code diskBytes} of spare disk, which must be less than the 80 bytes for each account that a rebuild needs. */
    private static void leaveNoRoomForRebuild(RetractingRun run, long diskBytes) {
        run.runner.setSpare(
                new PassHeadroom(Long.MAX_VALUE, diskBytes, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
    }

    /** Makes one ring, with about three links at each account. */
    private void linkRandomly(RetractingRun run, int first, int count) {
        for (int number = 1; number < count; number++) {
            run.link(first + number, first + random.nextInt(number));
            if (number % 2 == 0) {
                run.link(first + random.nextInt(count), first + random.nextInt(count));
            }
        }
    }

    /** Removes a link at an account, which gives its ring a tree of heights anchored there, and waits for the heights to spread. */
    private static void plantTreeNear(RetractingRun run, int account) {
        run.link(account, -1);
        run.retractPair(AccountId.of(account), AccountId.of(-1), null);
        applyAll(run);
        run.close(20);
    }

    private static void applyAll(RetractingRun run) {
        do {
            assertThat(run.window()).as("the window by which all is applied").isLessThan(60);
            run.close(4);
        } while (run.hasPending());
    }

    private void assertExactWithoutRebuild(RetractingRun run) {
        int window = run.window() - 1;
        SplitChecks.assertExact(run, window, random);
        var _ = StoredHeights.assertInvariant(
                run.runner.open(window), run.truth(window).links());
        assertThat(meter.takeLog()).noneMatch(line -> line.contains("repairs cannot apply a removal"));
    }
}
