package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Walks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows whose loops carry no state, closed together. Batches grow from 1 window to 4, 16 and 64. */
class SideBySideTest {
    private static final int KEYS = 30;
    private static final int MAX_AT_ONCE = 16;

    private final Set<Long> looping = new HashSet<>();
    private final List<Long> finished = new ArrayList<>();
    private int mostAtOnce;
    private boolean broken = true;
    private long turns;

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void windowsLoopAtOnceUpToTheBoundAndFinishInOrder(boolean storesMarks, boolean keepsHistory) {
        Scenario s = new Scenario(1);
        s.workload = new Walks(KEYS, 20, storesMarks, keepsHistory);
        s.futureWindows = 100;
        watchOverlap(s, keepsHistory ? 2 : 0);
        s.run(() -> closeTogetherAndVerify(s, 70));

        assertThat(mostAtOnce).isEqualTo(MAX_AT_ONCE);
        assertThat(finished).hasSize(70).isSorted();
    }

    @Test
    void aLoopThatCarriesStateWaitsForThePreviousWindowsFinish() {
        Scenario s = new Scenario(1);
        s.workload = new Sums(KEYS, 5, 2, true);
        s.futureWindows = 100;
        s.probe.superstep = (place, _) -> {
            if (place.partition() == 0 && place.stage() == Scenario.SUMS_LOOP) {
                assertThat(finished).hasSize((int) place.window());
            }
        };
        s.probe.finish = (place, _) -> {
            if (place.partition() == 0 && place.stage() > Scenario.SUMS_LOOP) {
                finished.add(place.window());
            }
        };
        s.run(() -> closeTogetherAndVerify(s, 21));

        assertThat(finished).hasSize(21);
    }

    /** Buffers are so small that all messages are spilled, and the batch's first window is cut as the others run. */
    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void aKillAtEachTurnOfABatchChangesNoResult(boolean storesMarks, boolean keepsHistory) {
        int turn = 0;
        while (killAt(turn, new Walks(KEYS, 6, storesMarks, keepsHistory))) {
            turn++;
        }
        assertThat(turn).isGreaterThan(20);
    }

    private static boolean killAt(int turn, Walks walks) {
        Scenario s = new Scenario(turn);
        s.workload = walks;
        s.tuning = s.tuning.withBufferBytes(1).withCutEverySupersteps(3);
        int[] turnsSeen = {0};
        Probe.Listener<Object> count = (place, _) -> {
            if (place.window() > 0 && place.partition() == turn % s.partitions && turnsSeen[0]++ == turn) {
                s.crash(s.world.runningProcess(), 3_000);
            }
        };
        s.probe.superstep = count::before;
        s.probe.finish = count::before;
        s.run(() -> closeTogetherAndVerify(s, 5));
        return turnsSeen[0] > turn;
    }

    @Test
    void afterAKillTheOldestWindowGoesOnFromItsCutAndItsSuccessorsStartAgain() {
        Scenario s = new Scenario(1);
        s.workload = new Walks(KEYS, 0, true, false);
        s.tuning = s.tuning.withCutEverySupersteps(10);
        List<Long> entered = new ArrayList<>();
        s.probe.superstep = (place, step) -> {
            if (place.partition() == 0 && step.number() == 0) {
                entered.add(place.window());
            }
            if (broken && place.window() == 3 && step.number() == 50) {
                broken = false;
                s.crash(s.world.runningProcess(), 60_000);
            }
        };
        s.run(() -> {
            Rows longWalks = new Rows(3);
            IntStream.range(0, 4).forEach(window -> longWalks.add((long) window * Scenario.WINDOW_MILLIS, window, 100));
            s.clients.writer().submit(longWalks);
            s.clients.verify(4);
        });

        assertThat(entered).containsExactly(0L, 1L, 2L, 3L, 2L, 3L);
    }

    @Test
    void aWindowThatThrowsHoldsBackItsSuccessorsButNotItsPredecessors() {
        Scenario s = new Scenario(1);
        s.workload = new Walks(KEYS, 6, true, true);
        s.probe.superstep = (place, step) -> {
            if (broken && place.window() == 3 && place.partition() == 7 && step.number() == 1) {
                throw new IllegalStateException("Out of cheese");
            }
        };
        s.run(() -> {
            closeTogether(s, 5);
            s.world.sleep(30_000);
            assertThat(s.clients.status().published()).isEqualTo(2);
            assertThat(s.clients.status().blockedBy()).contains("Window 3", "superstep 1", "Out of cheese");

            broken = false;
            s.clients.verify(5);
        });
    }

    @Test
    void cancellingStopsAllLoopsAndFreesTheirMessages() {
        Scenario s = new Scenario(1);
        s.workload = new Walks(KEYS, 6, false, true);
        s.tuning = s.tuning.withBufferBytes(1);
        s.probe.superstep = (place, step) -> {
            turns++;
            if (broken && (place.window() == 1 || place.window() == 3)) {
                step.voteToContinue();
            }
        };
        s.run(() -> {
            closeTogether(s, 5);
            s.await("run the loops for a while", () -> turns > 2_000);
            assertThat(s.clients.reader().status(0).orElseThrow().blockedBy()).contains("window 1");
            s.clients.writer().setCancelled(true);
            s.world.sleep(1_000);
            long turnsWhenCancelled = turns;
            s.world.sleep(10_000);

            assertThat(turns).isEqualTo(turnsWhenCancelled);
            assertThat(s.cluster.scratchBytes()).isZero();
            assertThat(s.clients.status().published()).isZero();
            broken = false;
            s.clients.writer().setCancelled(false);
            s.clients.verify(5);
        });
    }

    private void watchOverlap(Scenario s, int lastStage) {
        s.probe.superstep = (place, _) -> {
            if (place.partition() == 0) {
                looping.add(place.window());
                mostAtOnce = Math.max(mostAtOnce, looping.size());
            }
        };
        s.probe.finish = (place, _) -> {
            if (place.partition() == 0 && place.stage() == lastStage) {
                looping.remove(place.window());
                finished.add(place.window());
            }
        };
    }

    private static void closeTogetherAndVerify(Scenario s, int windows) {
        closeTogether(s, windows);
        s.clients.verify(windows);
    }

    private static void closeTogether(Scenario s, int windows) {
        IntStream.range(0, windows).forEach(window -> s.submit(window, 3));
        s.close(windows - 1);
    }
}
