package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.split.Effort;
import dev.windlass.simulation.workload.Churn;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.World;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChurnRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.churnSeeds", 8);

    @Test
    void readsAreExactUnderRandomFaultsWhileNewIdsTakeTheRowsOfOldOnes() {
        int reused = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    var effort = new Effort(Effort.LEAST_SMALL_RING, seed % 2 == 0 ? 60 : 400, 100);
                    var links = seed % 4 == 3
                            ? RetractedLinks.withBindingRules(seed)
                            : new RetractedLinks(200, seed % 3 == 0 ? 16_384 : 2, Map.of());
                    var workload = new Churn(links.with(seed % 4 == 2 ? effort.preparing(4, 10_000) : effort)
                            .withPaths());
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.reusedSlots();
                })
                .sum();

        assertThat(reused).isGreaterThan(SEEDS);
    }
}
