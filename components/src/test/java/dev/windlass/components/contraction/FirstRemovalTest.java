package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import org.junit.jupiter.api.Test;

/** The first removals in a giant wait only for a small part of its flood of heights. */
class FirstRemovalTest {
    private static final int ACCOUNTS = 300_000;
    private static final int LINKS = 40;

    /** Its flood has slices as much smaller than the usual ones as the giant is. */
    private static final Effort EFFORT = new Effort(16, 1 << 20, 1 << 13);

    @Test
    void theyReadAFractionOfTheRingAndTheFloodEndsBehindThem() {
        var graph = RemovalCosts.Graph.of(new Giant(Giant.Kind.RANDOM, ACCOUNTS, 3 * LINKS, 1));
        try (RemovalCosts costs = new RemovalCosts(EFFORT, graph, Harness.REPEATABLE.withPartitions(4))) {
            costs.spare(8);
            RemovalCosts.Batch first = costs.remove(LINKS);
            RemovalCosts.Batch second = costs.remove(LINKS);
            costs.spare(Integer.MAX_VALUE);
            RemovalCosts.Batch rest = costs.finishBackgroundWork();
            RemovalCosts.Batch later = costs.remove(LINKS);

            assertThat(first.wasGivenUp() || second.wasGivenUp() || later.wasGivenUp())
                    .isFalse();
            assertThat(first.costs().get(Cost.LOOKUPS)).isLessThan(ACCOUNTS / 10);
            assertThat(second.costs().get(Cost.LOOKUPS)).isLessThan(ACCOUNTS / 20);
            assertThat(rest.costs().get(Cost.LOOKUPS)).isGreaterThan(ACCOUNTS / 2);
            assertThat(later.costs().get(Cost.LOOKUPS)).isLessThan(20 * LINKS);
            assertThat(costs.check()).isGreaterThan(ACCOUNTS * 9 / 10);
        }
    }
}
