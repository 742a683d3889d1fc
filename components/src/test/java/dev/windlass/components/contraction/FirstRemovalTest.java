package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The first removals in a huge ring wait only until a small part of that ring has got its heights. */
class FirstRemovalTest {
    private static final int ACCOUNTS = 300_000;
    private static final int LINKS = 40;
    private static final int PARTITIONS = 4;

    /** The test's ring is far smaller than a real giant, so the flood of heights gets proportionally smaller slices. */
    private static final Effort EFFORT = new Effort(16, 1 << 20, 1 << 13);

    private final RemovalCosts costs = new RemovalCosts(
            EFFORT,
            RemovalCosts.Graph.of(new Giant(Giant.Kind.RANDOM, ACCOUNTS, 3 * LINKS, 1)),
            Harness.REPEATABLE.withPartitions(PARTITIONS));

    @AfterEach
    void close() {
        costs.close();
    }

    @Test
    void theFloodBehindThemLeavesTheMemoryThatARebuildWouldNeed() {
        long forRebuild = (long) Rebuild.MEMORY_PER_ACCOUNT * ACCOUNTS / PARTITIONS;
        costs.spare(1_000, forRebuild);
        RemovalCosts.Batch first = costs.remove(LINKS / 10);
        RemovalCosts.Batch second = costs.remove(LINKS / 10);
        costs.spare(1_000, 2 * forRebuild);

        assertThat(first.costs().get(Cost.LOOKUPS) + second.costs().get(Cost.LOOKUPS))
                .isLessThan(ACCOUNTS / 10);
        assertThat(costs.finishBackgroundWork().costs().get(Cost.LOOKUPS)).isGreaterThan(ACCOUNTS / 2);
        assertThat(costs.check()).isGreaterThan(ACCOUNTS * 9 / 10);
    }

    @Test
    void theyReadAFractionOfTheRingAndTheFloodEndsBehindThem() {
        costs.spare(8, Long.MAX_VALUE);
        RemovalCosts.Batch first = costs.remove(LINKS);
        RemovalCosts.Batch second = costs.remove(LINKS);
        costs.spare(Integer.MAX_VALUE, Long.MAX_VALUE);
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
