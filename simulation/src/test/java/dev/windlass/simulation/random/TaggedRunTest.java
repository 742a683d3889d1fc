package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.random.RandomRun.Totals;
import dev.windlass.simulation.workload.TaggedRings;
import dev.windlass.simulation.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TaggedRunTest {
    private static final int SEEDS = Integer.getInteger("windlass.taggedSeeds", 30);

    @Test
    void tagsAreCountedExactlyAndChangeInOrderUnderRandomFaults() {
        Totals totals = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> new RandomRun(new World(seed))
                        .run(new TaggedRings(seed % 2 == 0 ? 30 : 200, seed % 3 == 0 ? 16_384 : 2)))
                .reduce(Totals.ZERO, Totals::plus);

        assertThat(totals.faults()).isGreaterThan(5L * SEEDS);
        assertThat(totals.reads()).isGreaterThan(20L * SEEDS);
    }
}
