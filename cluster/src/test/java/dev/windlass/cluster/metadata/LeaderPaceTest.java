package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderPaceTest {
    @Test
    void aQuickLeaderStaysThroughALonePause() {
        assertThat(secondsOfSteppingDown(100, now -> now == 10_000 ? 1_400 : 100))
                .isEmpty();
    }

    @Test
    void aLeaderWithSlowCommitsStepsDownOnceAMinute() {
        assertThat(secondsOfSteppingDown(1_000, _ -> 100)).containsExactly(3L, 63L);
    }

    @Test
    void aLeaderThatIsMostlyPausedStepsDown() {
        assertThat(secondsOfSteppingDown(0, _ -> 1_000)).containsExactly(3L, 63L);
    }

    @Test
    void aLeaderWhoseNodeIsFoundSlowStepsDownAtOnceAndThenOnlyOnceAMinute() {
        LeaderPace pace = new LeaderPace(new Patience(1, () -> 1));

        assertThat(LongStream.range(0, 100).filter(second -> pace.isTooSlow(true, second * 1_000, 0, 0)))
                .containsExactly(0L, 60L);
    }

    @Test
    void aLeaderThatIsStarvedAllAlongStaysUnlessItsNodeIsFoundSlow() {
        LeaderPace pace = new LeaderPace(new Patience(1, () -> 4));

        assertThat(LongStream.range(0, 100).filter(second -> pace.isTooSlow(second == 90, second * 1_000, 0, 0)))
                .containsExactly(90L);
    }

    @Test
    void aNewLeaderDoesNotTimeItselfForAMinute() {
        LeaderPace pace = new LeaderPace(new Patience(1, () -> 1));
        pace.noteElection(0);

        assertThat(LongStream.range(0, 100).filter(second -> pace.isTooSlow(false, second * 1_000, 0, 0)))
                .containsExactly(63L);
    }

    @Test
    void aLeaderThatBecomesStarvedStepsDown() {
        int[] starvation = {1};
        LeaderPace pace = new LeaderPace(new Patience(1, () -> starvation[0]));
        assertThat(pace.isTooSlow(false, 0, 0, 0)).isFalse();
        starvation[0] = 4;

        assertThat(LongStream.range(1, 10).filter(second -> pace.isTooSlow(false, second * 1_000, 0, 0)))
                .containsExactly(3L);
    }

    /** Watches a leader that proposes a write every millisecond, for 100 s. */
    private static List<Long> secondsOfSteppingDown(long commitMillis, LongUnaryOperator millisToNextLook) {
        LeaderPace pace = new LeaderPace(new Patience(1, () -> 1));
        List<Long> seconds = new ArrayList<>();
        for (long now = 0; now < 100_000; now += millisToNextLook.applyAsLong(now)) {
            if (pace.isTooSlow(false, now, now, now - commitMillis)) {
                seconds.add(now / 1_000);
            }
        }
        return seconds;
    }
}
