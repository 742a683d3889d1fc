package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationTest {
    private final Starvation starvation = new Starvation();

    @Test
    void twoPausesAndManyShortDelaysAreNoStarvation() {
        for (long now = 0; now < 10_000; now += 250) {
            assertThat(starvation.note(now, 150)).isEqualTo(1);
        }
        assertThat(starvation.note(15_000, 5_000)).isEqualTo(1);
        assertThat(starvation.note(20_000, 5_000)).isEqualTo(1);
    }

    @Test
    void theFactorFollowsTheDelaysThatRecurUpToALimit() {
        starvation.note(5_000, 5_000);
        starvation.note(10_000, 5_000);

        assertThat(starvation.note(11_000, 700)).isEqualTo(4);
        assertThat(starvation.note(20_000, 5_000)).isEqualTo(16);
    }

    @Test
    void itEndsHalfAMinuteAfterThem() {
        starvation.note(1_000, 700);
        starvation.note(2_000, 700);
        starvation.note(3_000, 700);

        assertThat(starvation.note(31_000, 0)).isEqualTo(4);
        assertThat(starvation.note(31_100, 0)).isEqualTo(1);
    }
}
