package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final int PERIODS_IN_AN_HOUR = 120;

    private final Paces.Pace pace = new Paces.Pace();

    @Test
    void equalMachinesWhoseTimesSwingGetFewVerdictsInAnHour() {
        SplittableRandom random = new SplittableRandom(1);
        int verdicts = 0;
        for (int machine = 0; machine < 55; machine++) {
            Paces.Pace own = new Paces.Pace();
            for (int period = 0; period < PERIODS_IN_AN_HOUR; period++) {
                double before = own.slowness;
                own.note(Math.exp(0.3 * random.nextGaussian()));
                verdicts += own.slowness > before ? 1 : 0;
            }
        }

        assertThat(verdicts)
                .as("verdicts, of which two periods at 1.5 would give 44")
                .isLessThan(15);
    }

    @Test
    void aMachineThatIsALittleSlowIsFoundAfterThreeMinutes() {
        assertThat(periodsUntilFound(1.6)).isEqualTo(6);
        assertThat(pace.slowness).isEqualTo(1.5);
    }

    @Test
    void oneThatIsPlainlySlowIsFoundAfterOne() {
        assertThat(periodsUntilFound(2.2)).isEqualTo(2);
        assertThat(pace.slowness).isEqualTo(2);
    }

    private int periodsUntilFound(double ratio) {
        int periods = 0;
        for (; pace.slowness == 1 && periods < PERIODS_IN_AN_HOUR; periods++) {
            pace.note(ratio);
        }
        return periods;
    }
}
