package dev.windlass.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class StarsTest {
    static Stream<Stars> layouts() {
        return Stream.of(1, 2, 3, 7, 48, 49, 100)
                .flatMap(members -> Stream.of(2, 8, 48).map(size -> Stars.of(members, size)));
    }

    /** A message may reach a centre before that has made its earlier hops. */
    @ParameterizedTest
    @MethodSource("layouts")
    void everyMessageArrivesOverLinksThatAreWaitedForAndIsNeverSentBack(Stars stars) {
        for (int sender = 0; sender < stars.members(); sender++) {
            for (int receiver = 0; receiver < stars.members(); receiver++) {
                int holder = sender;
                for (int hop = 0; hop < stars.hops(); hop++) {
                    int next = stars.next(hop, holder, receiver);
                    if (next != holder) {
                        assertThat(stars.senders(hop, next)).contains(holder);
                        assertThat(IntStream.rangeClosed(0, hop)).allMatch(stays(stars, next, receiver));
                    }
                    holder = next;
                }
                assertThat(holder).isEqualTo(receiver);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("layouts")
    void everyMemberCountsEveryTallyOnce(Stars stars) {
        long[] sums = new SplittableRandom(1).longs(stars.members()).toArray();
        long total = Arrays.stream(sums).sum();
        for (int hop = 0; hop < stars.hops(); hop++) {
            long[] next = new long[sums.length];
            for (int member = 0; member < sums.length; member++) {
                next[member] += stars.bringsTotal(hop, member) ? 0 : sums[member];
                for (int target : stars.targets(hop, member)) {
                    next[target] += sums[member];
                }
            }
            sums = next;
        }
        assertThat(sums).containsOnly(total);
    }

    @ParameterizedTest
    @CsvSource({"45, 88", "195, 400", "995, 2368"})
    void aSuperstepTakesAboutTwoFramesForEachMember(int members, int frames) {
        Stars stars = Stars.of(members, 48);

        assertThat(IntStream.range(0, stars.hops())
                        .flatMap(hop -> IntStream.range(0, members).map(member -> stars.targets(hop, member).length))
                        .sum())
                .isEqualTo(frames);
    }

    private static Predicate<Integer> stays(Stars stars, int holder, int receiver) {
        return hop -> stars.next(hop, holder, receiver) == holder;
    }
}
