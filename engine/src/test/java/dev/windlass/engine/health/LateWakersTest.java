package dev.windlass.engine.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class LateWakersTest {
    private static final int MACHINES = 12;

    private final LateWakers wakers = new LateWakers();

    @Test
    void aThirdOfTheMachinesAreFoundTogetherWithinSeconds() {
        look(5, machine -> machine >= 8 ? machine : 0.5);

        assertThat(wakers.worstFirst()).containsExactly(11, 10, 9, 8);
    }

    @Test
    void aMachineWhoseHostTakesAThirdOfItsTimeIsFoundAmongQuietOnes() {
        look(10, machine -> machine == 3 ? 1.3 : 0.2);

        assertThat(wakers.worstFirst()).containsExactly(3);
    }

    @Test
    void neitherPausesNorALoadOnAllMakeAMachineLate() {
        for (int round = 0; round < 20; round++) {
            look(2, machine -> machine == 3 ? 2_000 : 0.5);
            look(5, _ -> 0.5);
            look(10, machine -> 20 + machine);
        }

        assertThat(wakers.worstFirst()).isEmpty();
    }

    @Test
    void aMachineIsNotJudgedWhileItsOwnWorkMayBeTheCause() {
        for (int look = 0; look < 100; look++) {
            wakers.review(wakeUps(machine -> machine == 3 ? 20 : 0.5), Set.of(3), false);
        }

        assertThat(wakers.worstFirst()).isEmpty();
    }

    @Test
    void aMachineIsClearedAfterItsProbationWhichDoublesWithARelapse() {
        look(10, machine -> machine == 3 ? 10 : 0.5);
        int first = looksUntilCleared(false, 0.5);
        look(10, machine -> machine == 3 ? 10 : 0.5);

        assertThat(first).isBetween(60, 120);
        assertThat(looksUntilCleared(false, 0.5)).isBetween(first + 50, first + 70);
    }

    @Test
    void aLateMachineComesBackOnTrialWhileCoresAreShort() {
        look(10, machine -> machine == 3 ? 10 : 0.5);

        assertThat(looksUntilCleared(true, 10)).isEqualTo(60);
    }

    @Test
    void noisyLooksAtSteadyMachinesTakeNoVerdictBackInAnHour() {
        double[] meanMillis = {0.3, 0.6, 0.7, 0.9, 1.2, 1.3, 1.5, 2, 3, 4.5, 6, 7.5};
        SplittableRandom random = new SplittableRandom(1);
        List<Integer> found = new ArrayList<>();
        for (int look = 0; look < 3_600; look++) {
            look(1, machine -> meanMillis[machine] * (random.nextExponential() + random.nextExponential()) / 2);
            assertThat(wakers.worstFirst()).containsAll(found);
            found = wakers.worstFirst();
        }

        assertThat(found).contains(9, 10, 11).doesNotContain(0, 1, 2, 3, 4, 5, 6);
    }

    private int looksUntilCleared(boolean areAllNeeded, double millis) {
        assertThat(wakers.isLate(3)).isTrue();
        int looks = 0;
        for (; wakers.isLate(3) && looks < 10_000; looks++) {
            wakers.review(wakeUps(machine -> machine == 3 ? millis : 0.5), Set.of(), areAllNeeded);
        }
        return looks;
    }

    private void look(int times, IntToDoubleFunction millis) {
        for (int look = 0; look < times; look++) {
            wakers.review(wakeUps(millis), Set.of(), false);
        }
    }

    private static Map<Integer, WakeUps> wakeUps(IntToDoubleFunction millis) {
        Map<Integer, WakeUps> all = new HashMap<>();
        for (int machine = 0; machine < MACHINES; machine++) {
            all.put(machine, new WakeUps(40, Math.round(40_000 * millis.applyAsDouble(machine))));
        }
        return all;
    }
}
