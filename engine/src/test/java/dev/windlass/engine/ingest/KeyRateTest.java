package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyRateTest {
    private long millis = -5;
    private final KeyRate rate = new KeyRate(() -> millis, 100);

    @Test
    void aMinuteOfKeysComesAtOnceAndThenTheRateHolds() {
        assertThat(takeAll(1)).isEqualTo(6_000);
        millis += 10;
        assertThat(takeAll(1)).isOne();
        millis += 86_400_000;
        assertThat(takeAll(0)).isEqualTo(6_000);
    }

    @Test
    void aFloodLeavesRoomForLargerBatches() {
        takeAll(1);

        assertThat(takeAll(2)).isEqualTo(400);
        assertThat(takeAll(3)).isZero();
        assertThat(takeAll(1_000)).isEqualTo(8 * 400);
    }

    private int takeAll(int records) {
        int keys = 0;
        for (; rate.allows(records); keys++) {
            rate.take();
        }
        return keys;
    }
}
