package dev.windlass.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreshnessTest {
    private static final long MILLI = 1_000_000;

    @Test
    void eachLinkCountsFromItsOwnVerdict() {
        Freshness freshness = new Freshness();
        freshness.add(20, 0, 100 * MILLI, 2_000 * MILLI);
        freshness.add(978, 900 * MILLI, 1_400 * MILLI, 2_000 * MILLI);

        assertThat(freshness.row("kill", 2).replaceAll(" +", " "))
                .isEqualTo("kill 1.90 s 0.60 s 1.90 s 0.500 s 50.00%");
    }
}
