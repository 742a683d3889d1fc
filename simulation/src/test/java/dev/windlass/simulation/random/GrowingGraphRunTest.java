package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.random.RandomRun.Totals;
import dev.windlass.simulation.workload.GrowingGraph;
import dev.windlass.simulation.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GrowingGraphRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.growingSeeds", 30);

    @Test
    void aKeyedLoopWithCarriedSetsKeepsComponentsExactUnderRandomFaults() {
        Totals totals = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> new RandomRun(new World(seed)).run(new GrowingGraph(seed % 2 == 0 ? 100 : 1_000)))
                .reduce(Totals.ZERO, Totals::plus);

        assertThat(totals.faults()).isGreaterThan(5L * SEEDS);
        assertThat(totals.reads()).isGreaterThan(20L * SEEDS);
    }
}
