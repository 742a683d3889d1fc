package dev.windlass.engine.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    private static final int SILENCE = 5;
    private static final int TOLERANCE = 10;

    private long round;
    private final NodeHealth health = new NodeHealth(() -> round);

    @BeforeEach
    void meet() {
        health.noteAnswer();
        judge(true);
    }

    @Test
    void silenceCountsFromTheLastAnswer() {
        assertThat(roundsUntil(Health.DOWN, () -> health.judgeSilence(SILENCE))).isEqualTo(SILENCE + 1);
    }

    @Test
    void aBusyProcessIsWaitedForLongerButAHungOneNotForEver() {
        int rounds = roundsUntil(Health.DOWN, () -> {
            health.notePulse();
            health.judgeSilence(SILENCE);
        });

        assertThat(rounds).isEqualTo(4 * SILENCE + 1);
    }

    @Test
    void aPulseDoesNotBringBackANodeThatHasCrashed() {
        health.noteCrash();
        health.notePulse();
        judge(true);

        assertThat(health.state()).isEqualTo(Health.DOWN);
    }

    @Test
    void aLackCostsTheWorkOnlyOnceItHasDoneHarmWithoutABreak() {
        for (int turn = 0; turn < 10 * TOLERANCE; turn++, round++) {
            judge(turn % TOLERANCE != TOLERANCE - 1, Lack.CPU);
            assertThat(health.state()).isEqualTo(Health.AILING);
        }

        assertThat(roundsUntil(Health.UNFIT, () -> judge(true, Lack.CPU))).isEqualTo(TOLERANCE + 1);
    }

    @Test
    void aLackThatComesAndGoesDoesNotHideOneThatStays() {
        int rounds = roundsUntil(Health.UNFIT, () -> {
            if (round % 2 == 0) {
                judge(true, Lack.STORAGE);
            } else {
                judge(true, Lack.STORAGE, Lack.PEER);
            }
        });

        assertThat(rounds).isEqualTo(TOLERANCE + 1);
    }

    @Test
    void aNodeRestsTwiceAsLongAfterEachDropUntilItIsForgiven() {
        assertThat(IntStream.range(0, 7).map(_ -> restAfterADrop())).containsExactly(4, 8, 16, 32, 64, 128, 128);

        round += 241;
        assertThat(restAfterADrop()).isEqualTo(4);
    }

    private int restAfterADrop() {
        health.noteDropped();
        assertThat(health.state()).isEqualTo(Health.RESTING);
        return roundsUntil(Health.FIT, () -> judge(true));
    }

    private void judge(boolean doesHarm, Lack... lacks) {
        health.judgeLacks(Set.of(lacks), _ -> doesHarm, _ -> TOLERANCE);
    }

    private int roundsUntil(Health wanted, Runnable everyRound) {
        int rounds = 0;
        for (; health.state() != wanted && rounds < 1_000; rounds++) {
            round++;
            everyRound.run();
        }
        return rounds;
    }
}
