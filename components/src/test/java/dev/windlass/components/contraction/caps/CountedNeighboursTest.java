package dev.windlass.components.contraction.caps;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Keys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CountedNeighboursTest {
    private final CountedNeighbours counted = new CountedNeighbours();

    /** These sizes give entries of 2 to 7 bytes. */
    @ParameterizedTest
    @CsvSource({
        "10, 1, 96",
        "1000, 3, 1400",
        "100000, 24, 9600",
        "10000000, 200, 96000",
        "200000000, 64, 960000",
        "200000000, 2000, 960000"
    })
    void neverTakesOneNeighbourForAnother(int accounts, int partitions, int bytes) {
        Random random = new Random(accounts);
        counted.fit(accounts, partitions, bytes);
        Map<Integer, Set<Long>> added = new HashMap<>();
        int repeats = 0;
        for (int turn = 0; turn < 100_000; turn++) {
            int slot = slotAtRandom(random, accounts);
            Set<Long> neighbours = added.computeIfAbsent(slot, _ -> new HashSet<>());
            long neighbour = Keys.address(random.nextBoolean() ? 0 : partitions - 1, slotAtRandom(random, accounts));
            if (random.nextInt(50) == 0) {
                counted.forget(slot);
                neighbours.clear();
            } else if (counted.add(slot, neighbour)) {
                neighbours.add(neighbour);
            } else {
                assertThat(neighbours.contains(neighbour)).isTrue();
                repeats++;
            }
        }

        assertThat(repeats).isPositive();
        assertThat(counted.heapBytes()).isLessThanOrEqualTo(bytes + Long.BYTES);
    }

    @Test
    void aFloodOfNewLinksLeavesARepeatedOneKnown() {
        counted.fit(1_000, 1, 96);
        assertThat(counted.add(1, 2)).isTrue();
        assertThat(counted.add(1, 2)).isFalse();
        for (int slot = 2; slot < 1_000; slot++) {
            assertThat(counted.add(slot, 2)).isTrue();
        }

        assertThat(counted.add(1, 2)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1000, 1, 0", "200000000, 60000, 96"})
    void knowsNothingWithoutRoomForAnEntry(int accounts, int partitions, int bytes) {
        counted.fit(accounts, partitions, bytes);

        assertThat(counted.add(1, 2)).isTrue();
        assertThat(counted.add(1, 2)).isTrue();
    }

    /**
     * Picks one of only a few slots, so that slots repeat. They differ in low or in high bits, and some are beyond the number of
     * accounts.
     */
    private static int slotAtRandom(Random random, int accounts) {
        return random.nextInt(4) * (accounts / 2) + random.nextInt(3);
    }
}
