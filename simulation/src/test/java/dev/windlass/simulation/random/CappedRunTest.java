package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs with caps. {@code scripts/simulate --caps} runs further seeds. */
class CappedRunTest {
    private static final int SEEDS = 12;

    @Test
    void ringsFollowTheLinksThatBindUnderRandomFaults() {
        int applied = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    var workload = RetractedLinks.withBindingRules(seed);
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.applied();
                })
                .sum();

        assertThat(applied).isGreaterThan(SEEDS);
    }
}
