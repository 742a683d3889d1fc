package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Retry;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While one-second windows are late, removals add no supersteps to their passes, and are still applied in the end. */
class LateWindowsTest {
    private static final long WINDOW_MILLIS = 1_000;
    private static final int ACCOUNTS = 20_000;

    /** A pass with links may take this many supersteps even without any removal. */
    private static final int USUAL_SUPERSTEPS = 8;

    private final LocalRunner runner = new LocalRunner(
            JobPlan.of(new Contraction().with(new Effort(16, 100_000, 1_000)), Map.of()),
            Harness.REPEATABLE.withPartitions(2).withWindowMillis(WINDOW_MILLIS));
    private long window;
    private int retractions;

    LateWindowsTest() {
        Rows links = new Rows(LinkRows.WIDTH);
        LongStream.range(2, ACCOUNTS).forEach(account -> LinkRows.add(links, account, account / 2, 0));
        run(List.of(links));
    }

    @AfterEach
    void close() {
        runner.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aClusterCatchesUpBeforeItRemovesAnything(int spareSupersteps) {
        fallBehind(spareSupersteps);
        assertThat(IntStream.range(0, 15).map(_ -> runWithRemoval())).allMatch(count -> count <= USUAL_SUPERSTEPS);
        assertThat(applied()).isZero();

        runner.setSpare(PassHeadroom.UNLIMITED);
        run(List.of());
        assertThat(applied()).isEqualTo(retractions);
    }

    @Test
    void oneThatStaysLateServesManyRemovalsWithEachHold() {
        fallBehind(0);
        int[] supersteps = IntStream.range(0, 120).map(_ -> runWithRemoval()).toArray();

        assertThat(IntStream.of(supersteps).filter(count -> count > USUAL_SUPERSTEPS))
                .hasSizeLessThanOrEqualTo(6);
        assertThat(applied()).isGreaterThan(60);
    }

    @Test
    void aFloodThatNobodyWaitsForTakesNoPartInALatePass() {
        runner.setSpare(spare(12, /* isBehind= */ false));
        runWithRemoval();
        while (applied() == 0) {
            assertThat(window).isLessThan(40);
            run(List.of());
        }
        fallBehind(0);
        long whileLate = run(List.of()).messages();
        runner.setSpare(PassHeadroom.UNLIMITED);

        assertThat(whileLate).isLessThan(100);
        assertThat(run(List.of()).messages()).as("the rest of the flood").isGreaterThan(1_000);
    }

    @Test
    void aFloodThatNobodyWaitsForAddsNoSuperstepToAWindowThatHasClosed() {
        runner.setSpare(spare(12, /* isBehind= */ false));
        runWithRemoval();
        while (applied() == 0) {
            assertThat(window).isLessThan(40);
            run(List.of());
        }
        runner.setSpare(onceClosed(100));
        WindowRun closed = run(List.of());

        assertThat(closed.supersteps()).isLessThanOrEqualTo(USUAL_SUPERSTEPS);
        assertThat(closed.messages()).as("one small slice of the flood").isBetween(1L, 100L);
    }

    @Test
    void steadyRemovalsShowInTheNextWindowAgainAfterARepairHasMissedItsHold() {
        runner.setSpare(spare(30, /* isBehind= */ false));
        IntStream.range(0, 10).forEach(_ -> runWithRemoval());
        assertThat(applied()).isEqualTo(retractions - 2);

        runner.setSpare(PassHeadroom.UNLIMITED);
        IntStream.range(0, 5).forEach(_ -> runWithRemoval());
        for (int later = 0; later < 10; later++) {
            runWithRemoval();
            assertThat(applied()).isEqualTo(retractions - 1);
        }
    }

    @Test
    void aSearchThatHasBegunRestsWhileWindowsAreLate() {
        runner.setSpare(spare(8, /* isBehind= */ false));
        beginRepair();
        fallBehind(0);

        assertThat(IntStream.range(0, 10).mapToLong(_ -> run(List.of()).messages()))
                .containsOnly(0L);

        runner.setSpare(PassHeadroom.UNLIMITED);
        IntStream.range(0, 2).forEach(_ -> run(List.of()));
        assertThat(applied()).isEqualTo(retractions);
    }

    @Test
    void windowsThatGetTheirFirstPassOnlyOnceTheyHaveClosedSeldomWaitForARepair() {
        IntStream.range(0, 3).forEach(_ -> runWithRemoval());
        runner.setSpare(onceClosed(0));
        int[] supersteps = IntStream.range(0, 30).map(_ -> runWithRemoval()).toArray();

        assertThat(IntStream.of(supersteps).filter(count -> count > USUAL_SUPERSTEPS))
                .hasSizeLessThanOrEqualTo(10);
        assertThat(applied()).isGreaterThan(retractions - 8);
    }

    @Test
    void aRepairWaitsThreeSecondsForAWindowThatIsStillOpen() {
        // The first removal gives the ring its heights, so that the second one's search is short.
        beginRepair();
        runner.setSpare(spare(30, /* isBehind= */ false));
        beginRepair();
        runner.setSpare(onceClosed(0));

        IntStream.range(0, 2).forEach(_ -> run(List.of()));
        assertThat(applied()).isEqualTo(1);
        run(List.of());
        assertThat(applied()).isEqualTo(2);
    }

    /** Retracts a link, and runs a window that marks it and one in which its repair begins. */
    private void beginRepair() {
        runWithRemoval();
        IntStream.range(0, 2).forEach(_ -> run(List.of()));
    }

    private static PassHeadroom onceClosed(int supersteps) {
        return new PassHeadroom(
                Long.MAX_VALUE,
                /* reservedBytes= */ 0,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                _ -> supersteps,
                /* isClosed= */ true,
                /* isBehind= */ false,
                1,
                Retry.NONE,
                /* awaitsHandover= */ false,
                /* barrierMillis= */ 0);
    }

    private void fallBehind(int spareSupersteps) {
        runner.setSpare(spare(spareSupersteps, /* isBehind= */ true));
    }

    private static PassHeadroom spare(int supersteps, boolean isBehind) {
        return new PassHeadroom(
                Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, done -> Math.max(0, supersteps - done), isBehind);
    }

    /** Cuts a leaf off and adds another, and returns the window's supersteps. */
    private int runWithRemoval() {
        long leaf = ACCOUNTS - 1L - retractions++;
        RetractionRows names = new RetractionRows();
        names.addPair(AccountId.of(leaf), AccountId.of(leaf / 2), null);
        Rows link = new Rows(LinkRows.WIDTH);
        LinkRows.add(link, -leaf, 7, window * WINDOW_MILLIS);
        return run(List.of(link, names.toRows(window * WINDOW_MILLIS, 0, names.summary(null, ""))))
                .supersteps();
    }

    private WindowRun run(List<Rows> input) {
        return runner.runInPasses(
                window++, List.of(input), batch -> RowType.linksOf(batch).isEmpty());
    }

    private long applied() {
        return new RetractionReader(runner.open(window - 1)).appliedInAll();
    }
}
