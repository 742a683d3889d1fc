package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutagesTest {
    private final Outages outages = new Outages();

    @Test
    void timeInAnOutageDoesNotCountAsUp() {
        outages.add(10_000, 13_000);
        outages.add(15_000, 16_000);

        assertThat(outages.upSince(17_000, 500)).isEqualTo(16_500);
        assertThat(outages.upSince(17_000, 2_000)).isEqualTo(14_000);
        assertThat(outages.upSince(17_000, 5_000)).isEqualTo(8_000);
    }

    @Test
    void overlappingOutagesCountOnce() {
        outages.add(10_000, 11_000);

        outages.add(10_500, 12_000);

        assertThat(outages.upSince(12_000, 0)).isEqualTo(10_000);
    }
}
