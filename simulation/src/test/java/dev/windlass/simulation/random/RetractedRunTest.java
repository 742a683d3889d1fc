package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.split.Effort;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.World;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetractedRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.retractedSeeds", 18);

    /** Failures lose the suspended work of some partitions, in both forests. */
    @Test
    void rebuildsAreExactUnderRandomFaults() {
        int applied = LongStream.rangeClosed(1_001, 1_000 + SEEDS / 3)
                .parallel()
                .mapToInt(seed -> {
                    var workload =
                            workloadOf(seed).with(new Effort(Effort.LEAST_SMALL_RING, seed % 4 < 2 ? 60 : 400, 200));
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.applied();
                })
                .sum();

        assertThat(applied).isGreaterThan(SEEDS);
    }

    /** Depending on the seed, all removals are prepared in slices, or all but the smallest. */
    @Test
    void preparedRemovalsAreExactUnderRandomFaults() {
        int waited = LongStream.rangeClosed(2_001, 2_000 + SEEDS / 3)
                .parallel()
                .mapToInt(seed -> {
                    var effort = new Effort(Effort.LEAST_SMALL_RING, seed % 4 < 2 ? 100 : 10_000, 60)
                            .preparing(seed % 2 == 0 ? 0 : 4, 10_000);
                    var workload = new RetractedLinks(200, seed % 3 == 0 ? 16_384 : 2, Map.of()).with(effort);
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.windowsBeforeMoves();
                })
                .sum();

        assertThat(waited).isPositive();
    }

    @Test
    void retractionsAreExactUnderRandomFaults() {
        int applied = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    var workload = workloadOf(seed);
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.applied();
                })
                .sum();

        assertThat(applied).isGreaterThan(5 * SEEDS);
    }

    @Test
    void pathsAndHistoriesCiteOnlyLinksThatAreLeftAndBind() {
        int applied = LongStream.rangeClosed(2_001, 2_000 + SEEDS / 3)
                .parallel()
                .mapToInt(seed -> {
                    var workload =
                            (seed % 3 == 0 ? RetractedLinks.withBindingRules(seed) : workloadOf(seed)).withPaths();
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.applied();
                })
                .sum();

        assertThat(applied).isGreaterThan(SEEDS);
    }

    private static RetractedLinks workloadOf(long seed) {
        return new RetractedLinks(seed % 2 == 0 ? 30 : 200, seed % 3 == 0 ? 16_384 : 2, Map.of());
    }
}
