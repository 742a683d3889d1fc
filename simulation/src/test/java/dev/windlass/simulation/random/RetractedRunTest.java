package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.World;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetractedRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.retractedSeeds", 18);

    @Test
    void retractionsAreExactUnderRandomFaults() {
        int applied = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    var workload = new RetractedLinks(seed % 2 == 0 ? 30 : 200, seed % 3 == 0 ? 16_384 : 2, Map.of());
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.applied();
                })
                .sum();

        assertThat(applied).isGreaterThan(5 * SEEDS);
    }
}
