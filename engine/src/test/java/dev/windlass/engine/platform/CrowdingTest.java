package dev.windlass.engine.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CrowdingTest {
    private final Crowding crowding = new Crowding();

    @Test
    void pausesAndABusyMachineStretchNothing() {
        assertThat(factorsAfter(40, 40, 40, 40, 9_000, 9_000, 9_000, 40, 40)).containsOnly(1);
    }

    @Test
    void aLastingQueueStretchesByItsLengthUpToALimitAndOnlyWhileItLasts() {
        assertThat(factorsAfter(100, 100, 100, 100)).containsExactly(1, 1, 1, 4);
        assertThat(factorsAfter(900, 900, 900, 900)).endsWith(8);
        assertThat(factorsAfter(0, 0, 0, 0)).endsWith(1);
    }

    private int[] factorsAfter(long... lateMillis) {
        return LongStream.of(lateMillis).mapToInt(crowding::note).toArray();
    }
}
