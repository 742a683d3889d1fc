package dev.windlass.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.bench.load.LiveSender.Outcome;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FreshnessTest {
    private static final long MILLI = 1_000_000;

    @Test
    void eachLinkCountsFromItsOwnVerdictAndLateOnesCountApart() {
        Traffic traffic =
                Traffic.of(Workload.PAYMENTS.ids(1), new Traffic.Preload(0, 1_000), Workload.PAYMENTS.shapes(1), 1_000);
        Plan.Window window =
                Plan.of(traffic, Spelling.INTEGER, 1_000, 0).measured().getFirst();
        List<Outcome> outcomes = List.of(
                new Outcome(window, 0, 100 * MILLI, 20, List.of()),
                new Outcome(window, 900 * MILLI, 1_400 * MILLI, 978, List.of(7, 8)));

        String row =
                Freshness.of(outcomes, Map.of(window.number(), 2_000 * MILLI)).row("kill", 2);

        assertThat(row.replaceAll(" +", " ")).isEqualTo("kill 1.90 s 0.60 s 1.90 s 0.500 s 50.00% 0.200%");
    }
}
