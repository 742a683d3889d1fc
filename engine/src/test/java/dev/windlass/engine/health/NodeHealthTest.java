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
        judge();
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
        judge();

        assertThat(health.state()).isEqualTo(Health.DOWN);
    }

    @Test
    void aLackCostsTheWorkOnlyOnceItHasLastedWithoutABreak() {
        for (int turn = 0; turn < 10 * TOLERANCE; turn++, round++) {
            boolean lacks = turn % TOLERANCE != TOLERANCE - 1;
            judge(lacks ? new Lack[] {Lack.PEER} : new Lack[0]);
            assertThat(health.state()).isEqualTo(lacks ? Health.AILING : Health.FIT);
        }

        assertThat(roundsUntil(Health.UNFIT, () -> judge(Lack.PEER))).isEqualTo(TOLERANCE + 1);
        assertThat(health.overdue()).containsExactly(Lack.PEER);
    }

    @Test
    void aLackThatComesAndGoesDoesNotHideOneThatStays() {
        int rounds = roundsUntil(Health.UNFIT, () -> {
            if (round % 2 == 0) {
                judge(Lack.STORAGE);
            } else {
                judge(Lack.STORAGE, Lack.PEER);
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
        return roundsUntil(Health.FIT, () -> judge());
    }

    private void judge(Lack... lacks) {
        health.judgeLacks(Set.of(lacks), _ -> TOLERANCE);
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
