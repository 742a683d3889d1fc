package dev.windlass.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 50, 199, 200})
    void everyMessageArrivesInTwoHopsOverLinksThatAreWaitedFor(int members) {
        Grid grid = Grid.of(members, true);
        for (int sender = 0; sender < members; sender++) {
            for (int receiver = 0; receiver < members; receiver++) {
                int relay = grid.next(Grid.Hop.ALONG_ROW, sender, receiver);
                assertThat(withSelf(grid, Grid.Hop.ALONG_ROW, sender)).contains(relay);
                assertThat(withSelf(grid, Grid.Hop.ALONG_COLUMN, relay)).contains(receiver);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 50, 199, 200, 1000})
    void everyMemberCountsEveryTallyOnce(int members) {
        Grid grid = Grid.of(members, true);
        long[] sums = new SplittableRandom(members).longs(members).toArray();
        long total = Arrays.stream(sums).sum();
        for (Grid.Hop hop : Grid.Hop.values()) {
            long[] next = sums.clone();
            int[] senders = new int[members];
            for (int member = 0; member < members; member++) {
                for (int target : grid.targets(hop, member)) {
                    next[target] += sums[member];
                    senders[target]++;
                }
            }
            assertThat(IntStream.range(0, members)
                            .map(member -> grid.senders(hop, member).length)
                            .toArray())
                    .isEqualTo(senders);
            sums = next;
        }
        assertThat(sums).containsOnly(total);
    }

    @Test
    void aSmallClusterExchangesDirectly() {
        Grid grid = Grid.of(5, false);
        assertThat(grid.targets(Grid.Hop.ALONG_ROW, 2)).containsExactly(0, 1, 3, 4);
        assertThat(grid.targets(Grid.Hop.ALONG_COLUMN, 2)).isEmpty();
    }

    private static int[] withSelf(Grid grid, Grid.Hop hop, int member) {
        return IntStream.concat(Arrays.stream(grid.targets(hop, member)), IntStream.of(member))
                .toArray();
    }
}
