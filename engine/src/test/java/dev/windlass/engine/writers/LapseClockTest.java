package dev.windlass.engine.writers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LapseClockTest {
    private long now = 5_000;
    private final LapseClock clock = new LapseClock(() -> now, 0);

    @Test
    void anOldCallIsNotAgedByTimeInWhichTheClusterWasDeafOrOfWhichNothingIsKnown() {
        pass(1_000, /* hearing= */ true);
        pass(3_000, /* hearing= */ false);
        pass(2_000, /* hearing= */ true);

        assertThat(clock.stampAgo(500)).isEqualTo(2_500);
        assertThat(clock.stampAgo(4_000)).isEqualTo(1_000);
        assertThat(clock.stampAgo(5_400)).isEqualTo(600);
        assertThat(clock.stampAgo(60_000)).isZero();
    }

    private void pass(long millis, boolean hearing) {
        for (long step = 0; step < millis; step += 100) {
            now += 100;
            clock.step(hearing);
        }
    }
}
