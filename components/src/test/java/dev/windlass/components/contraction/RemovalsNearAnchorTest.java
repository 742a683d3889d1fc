package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Near its anchor, a giant has few accounts that are lower than an end, and a search finds them only by running down from far away. */
class RemovalsNearAnchorTest {
    private static final int ACCOUNTS = 200_000;

    /** A search is long from 2,000 accounts on, which is about as much below the usual as the giant's square root is. */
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
