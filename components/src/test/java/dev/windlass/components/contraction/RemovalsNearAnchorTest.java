package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Tests removals near a giant ring's anchor. Few accounts are lower than an end there, and a search finds them only by following the
 * tree down from far away.
 */
class RemovalsNearAnchorTest {
    private static final int ACCOUNTS = 200_000;

    /**
     * With this effort a search counts as long from 2,000 accounts on. That is scaled down from the usual limit by about the square
     * root of the giant's smaller size.
     */
    private static final Effort EFFORT = new Effort(16, 32_000, 1 << 17).preparing(8_192, 1_000_000);

    @Test
    void theyDoNotExploreTheGiant() {
        RemovalCosts.Graph graph = RemovalCosts.Graph.of(new Giant(Giant.Kind.RANDOM, ACCOUNTS, 8, 1));
        try (RemovalCosts costs = new RemovalCosts(EFFORT, graph, Harness.REPEATABLE.withPartitions(4))) {
            var _ = costs.remove(8);
            var _ = costs.finishBackgroundWork();

            List<Long> lookups = IntStream.of(60, 50, 40, 30, 25, 20, 16, 12, 9)
                    .mapToObj(lower -> costs.removeLinkDown(lower).costs().get(Meter.Cost.LOOKUPS))
                    .toList();

            assertThat(lookups).allMatch(count -> count < ACCOUNTS / 100);
            assertThat(costs.check()).isGreaterThan(ACCOUNTS * 9 / 10);
        }
    }
}
