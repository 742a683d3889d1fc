package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForgettingRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.forgettingSeeds", 8);

    @Test
    void accountsGoWithTheirLastLinksUnderRandomFaults() {
        int forgotten = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    var workload = RetractedLinks.forgetting(seed);
                    var _ = new RandomRun(new World(seed)).run(workload);
                    return workload.mostForgotten();
                })
                .sum();

        assertThat(forgotten).isGreaterThan(SEEDS);
    }
}
