package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.testing.Harness;
import dev.windlass.traffic.Giant;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Retracting a hub in a giant ring that has no heights yet costs about as much as what it cuts off, even while another giant is
 * being flooded.
 */
class HubWithoutHeightsTest {
    private static final int GIANT_ACCOUNTS = 140_000;
    private static final int RINGS = 1_000;
    private static final int RING_SIZE = 8;

    // The first accounts of the small rings, of the hub's giant and of the other.
    private static final int SMALL = Giant.HUB + 1;
    private static final int OWN = SMALL + RINGS * RING_SIZE;
    private static final int OTHER = OWN + GIANT_ACCOUNTS;

    private final Random random = new Random(1);

    @Test
    void itsEndsNeitherSearchByThemselvesNorWaitForTheOtherFlood() {
        LongStream.Builder links = LongStream.builder();
        addGiant(links, OTHER);
        addGiant(links, OWN);
        for (int number = 0; number < RINGS * RING_SIZE; number++) {
            links.add(Giant.pair(SMALL + number, SMALL + number / RING_SIZE * RING_SIZE + (number + 1) % RING_SIZE));
            if (number % (8 * RING_SIZE) == 1) {
                links.add(Giant.pair(SMALL + number, OWN + random.nextInt(GIANT_ACCOUNTS)));
            }
        }
        int ofHub = RINGS * RING_SIZE / 2;
        IntStream.range(0, ofHub).forEach(number -> links.add(Giant.pair(Giant.HUB, SMALL + 2 * number)));
        long[] all = links.build().toArray();
        var graph = new RemovalCosts.Graph(all, all.length - ofHub, all.length, /* hasHub= */ true, number -> number);
        Effort effort = new Effort(16, 1 << 17, 1 << 14, 1 << 17, 200, 100_000);

        try (RemovalCosts costs = new RemovalCosts(effort, graph, Harness.REPEATABLE.withPartitions(4))) {
            costs.spare(8, Long.MAX_VALUE);
            var _ = costs.remove(10);
            RemovalCosts.Batch hub = costs.removeKeystone();

            assertThat(hub.log()).anyMatch(line -> line.contains("The prepared removal takes effect"));
            assertThat(hub.costs().get(Cost.LOOKUPS)).isLessThan(6L * RINGS * RING_SIZE);
            assertThat(costs.check()).isEqualTo(2 * GIANT_ACCOUNTS + RINGS * RING_SIZE);
        }
    }

    private void addGiant(LongStream.Builder links, int first) {
        for (int number = 1; number < GIANT_ACCOUNTS; number++) {
            links.add(Giant.pair(first + number, first + random.nextInt(number)));
            if (number % 2 == 0) {
                links.add(Giant.pair(first + number, first + random.nextInt(GIANT_ACCOUNTS)));
            }
        }
    }
}
