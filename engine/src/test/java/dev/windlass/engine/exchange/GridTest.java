package dev.windlass.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 50, 65, 199, 200, 513})
    void everyMessageArrivesOverLinksThatAreWaitedFor(int members) {
        Grid grid = Grid.relayed(members);
        int[][][] targets = IntStream.range(0, grid.hops())
                .mapToObj(hop -> IntStream.range(0, members)
                        .mapToObj(member -> grid.targets(hop, member))
                        .toArray(int[][]::new))
                .toArray(int[][][]::new);
        for (int sender = 0; sender < members; sender++) {
            for (int receiver = 0; receiver < members; receiver++) {
                int holder = sender;
                for (int hop = 0; hop < grid.hops(); hop++) {
                    int next = grid.next(hop, holder, receiver);
                    assertThat(next == holder || Arrays.binarySearch(targets[hop][holder], next) >= 0)
                            .isTrue();
                    holder = next;
                }
                assertThat(holder).isEqualTo(receiver);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7, 17, 65, 199})
    void aMessageThatComesEarlyIsNotSentBackByTheHopsBeforeItsOwn(int members) {
        Grid grid = Grid.relayed(members);
        for (int sender = 0; sender < members; sender++) {
            for (int receiver = 0; receiver < members; receiver++) {
                for (int hop = 0; hop < grid.hops(); hop++) {
                    int holder = grid.next(hop, sender, receiver);
                    for (int earlier = 0; earlier <= hop; earlier++) {
                        assertThat(grid.next(earlier, holder, receiver)).isEqualTo(holder);
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 50, 199, 200, 1000})
    void everyMemberCountsEveryTallyOnce(int members) {
        Grid grid = Grid.relayed(members);
        long[] sums = new SplittableRandom(members).longs(members).toArray();
        long total = Arrays.stream(sums).sum();
        for (int hop = 0; hop < grid.hops(); hop++) {
            long[] next = sums.clone();
            int[] senders = new int[members];
            for (int member = 0; member < members; member++) {
                for (int target : grid.targets(hop, member)) {
                    next[target] += sums[member];
                    senders[target]++;
                    assertThat(grid.senders(hop, target)).contains(member);
                }
            }
            for (int member = 0; member < members; member++) {
                assertThat(grid.senders(hop, member)).hasSize(senders[member]);
            }
            sums = next;
        }
        assertThat(sums).containsOnly(total);
    }

    @ParameterizedTest
    @CsvSource({"40, 12", "200, 15", "1000, 20"})
    void aMemberHearsFromFewPeers(int members, int mostFrames) {
        Grid grid = Grid.relayed(members);
        assertThat(IntStream.range(0, members)
                        .map(member -> IntStream.range(0, grid.hops())
                                .map(hop -> grid.senders(hop, member).length)
                                .sum()))
                .allMatch(frames -> frames <= mostFrames);
    }

    @Test
    void aSmallClusterExchangesDirectly() {
        Grid grid = Grid.direct(5);
        assertThat(grid.hops()).isOne();
        assertThat(grid.targets(0, 2)).containsExactly(0, 1, 3, 4);
    }
}
