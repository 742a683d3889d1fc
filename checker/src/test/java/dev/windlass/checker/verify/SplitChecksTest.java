package dev.windlass.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Accounts 16, 1 and 33, whose ids are in that order, were one ring, and the first has split off. */
class SplitChecksTest {
    @Test
    void passesOnlyRowsThatLeadToTheLabelsAndFollowTheLargestPiece() {
        assertThat(violationsOf(1, 2, new int[] {16}, new int[] {16})).isEmpty();
        assertThat(violationsOf(1, 3, new int[] {16}, new int[] {16})).contains("wrong size");
        assertThat(violationsOf(1, 2, new int[0], new int[0])).contains("labels wrong");
        assertThat(violationsOf(16, 1, new int[] {1, 33}, new int[] {1, 1})).contains("largest piece");
    }

    @Test
    void aRingGrowsByAllButItsLargestShareOfOneEarlierRing() {
        Components truth = new Components();
        truth.link(0, 1);
        truth.link(2, 3);
        truth.link(3, 4);
        truth.link(4, 5);

        truth.compareWith(new int[] {0, 0, 0, 3, 3});

        assertThat(truth.growth(0)).isZero();
        assertThat(truth.topGrowths(10, 10)).containsExactly(2);
    }

    private static String violationsOf(int label, long size, int[] splitAccounts, int[] splitLabels) {
        int[] before = IntStream.range(0, 34)
                .map(account -> Set.of(16, 1, 33).contains(account) ? 16 : Accounts.NONE)
                .toArray();
        Components truth = new Components();
        truth.link(16, 16);
        truth.link(1, 33);
        var got = new Result.Relabelled(
                new Result.Labelled(new int[] {16}, new int[] {label}, new long[] {size}), splitAccounts, splitLabels);
        Violations violations = new Violations();
        new SplitChecks(before, truth, violations)
                .check(new Event.Read(ReadKind.MERGES, ModelCluster.callAt(0), 1L, 1L, got), got);
        return violations.toString();
    }
}
