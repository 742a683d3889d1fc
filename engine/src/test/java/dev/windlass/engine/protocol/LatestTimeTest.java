package dev.windlass.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatestTimeTest {
    private static final long START = 1_000_000_000;

    private long now;
    private final LatestTime latest = new LatestTime(() -> now);

    @Test
    void aDelayThatGrowsInSmallStepsHardlySetsItBack() {
        for (; now <= 6_000; now += 250) {
            latest.read(START + now / 2);
        }

        assertThat(latest.time()).isBetween(START + now - 150, START + now);
    }

    @Test
    void aClockThatIsSetBackIsFollowedInTheEnd() {
        latest.read(START + 3_000);
        for (; now <= 200_000; now += 250) {
            latest.read(START + now);
        }

        assertThat(latest.time()).isEqualTo(START + now);
    }
}
