package dev.windlass.engine.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutliersTest {
    private static final int NODES = 5;

    private final Outliers outliers = new Outliers();

    @Test
    void aNodeThatIsSlowForAllItsPeersStandsOutThoughItFindsThemSlowToo() {
        assertThat(review((watcher, node) -> watcher == 3 || node == 3 ? 300 : 2))
                .containsExactly(entry(3, Bottleneck.NETWORK));
    }

    @Test
    void twoSlowNodesDoNotHideEachOtherNorBlameAThird() {
        assertThat(review((watcher, node) -> watcher >= 3 || node >= 3 ? 300 : 2))
                .containsOnlyKeys(3, 4);
    }

    @Test
    void aDipDoesNotClearANodeUntilItHasBeenFoundSlow() {
        assertThat(review((_, node) -> node == 3 ? 50 : 2)).isEmpty();
        assertThat(review((_, node) -> node == 3 ? 100 : 2)).containsOnlyKeys(3);
        assertThat(review((_, node) -> node == 3 ? 50 : 2)).containsOnlyKeys(3);

        outliers.forget(3);
        assertThat(review((_, node) -> node == 3 ? 50 : 2)).isEmpty();
    }

    @Test
    void oneBadLinkMakesNeitherEndSlow() {
        assertThat(review((watcher, node) -> watcher + node == 1 ? 1_000 : 2)).isEmpty();
    }

    @Test
    void aFewMillisecondsDoNotCountHoweverFastTheOthersAre() {
        assertThat(review((_, node) -> node == 0 ? 50 : 0)).isEmpty();
    }

    @Test
    void aLoadOnAllNodesRaisesTheBar() {
        assertThat(review((_, node) -> node == 0 ? 550 : 100)).isEmpty();
        assertThat(review((_, node) -> node == 0 ? 551 : 100)).containsOnlyKeys(0);
    }

    @Test
    void aLoadThatStrikesTheNodesInTurnRaisesItTooUntilItIsForgotten() {
        review((_, node) -> node == 1 ? 500 : 2);
        review((_, node) -> node == 2 ? 500 : 2);

        assertThat(review((_, node) -> node == 0 ? 500 : 2)).isEmpty();
        IntStream.range(0, 120).forEach(_ -> review((_, _) -> 2));
        assertThat(review((_, node) -> node == 0 ? 500 : 2)).containsOnlyKeys(0);
    }

    @Test
    void aProcessorThatAnswersAtOnceButComputesSlowlyStandsOut() {
        Timings fast = new Timings(List.of(), 4, 5, 1, null, 0, false, WakeUps.NONE);

        assertThat(outliers.review(
                        Map.of(0, fast, 1, new Timings(List.of(), 80, 90, 1, null, 0, false, WakeUps.NONE), 2, fast)))
                .containsExactly(entry(1, Bottleneck.PROCESSOR));
    }

    @Test
    void aProcessorThatUsesFarMoreCpuTimeStandsOutWithinTheMarginForDelays() {
        assertThat(reviewCpuMicros(4_000, 40_000, 4_000)).containsExactly(entry(1, Bottleneck.PROCESSOR));
    }

    @Test
    void cpuTimeDoesNotCountIfItIsShortOrCommonOrOthersDoNotKnowTheirs() {
        assertThat(reviewCpuMicros(1_000, 15_000, 1_000)).isEmpty();
        assertThat(reviewCpuMicros(8_000, 40_000, 8_000)).isEmpty();
        assertThat(reviewCpuMicros(0, 40_000, 0)).isEmpty();
    }

    @Test
    void whatANodeSeesOfItselfNamesTheBottleneck() {
        assertThat(new Timings(List.of(), 5, 20, 3, null, 0, false, WakeUps.NONE).explain(300))
                .isEqualTo(Bottleneck.NETWORK);
        assertThat(new Timings(List.of(), 5, 20, 250, null, 0, false, WakeUps.NONE).explain(300))
                .isEqualTo(Bottleneck.DISK);
        assertThat(new Timings(List.of(), 90, 600, 3, null, 0, false, WakeUps.NONE).explain(300))
                .isEqualTo(Bottleneck.PROCESSOR);
    }

    private Map<Integer, Bottleneck> reviewCpuMicros(int... micros) {
        return outliers.review(IntStream.range(0, micros.length)
                .boxed()
                .collect(Collectors.toMap(
                        node -> node,
                        node -> new Timings(
                                List.of(), micros[node] / 1_000, 0, 0, null, micros[node], false, WakeUps.NONE))));
    }

    /** Has every node watch all others, and see the delay that the function gives for a watcher and a node. */
    private Map<Integer, Bottleneck> review(IntBinaryOperator millis) {
        return outliers.review(IntStream.range(0, NODES)
                .boxed()
                .collect(Collectors.toMap(
                        watcher -> watcher,
                        watcher -> new Timings(
                                IntStream.range(0, NODES)
                                        .filter(node -> node != watcher)
                                        .mapToObj(node -> new Timings.Peer(node, millis.applyAsInt(watcher, node)))
                                        .toList(),
                                0,
                                0,
                                0,
                                null,
                                0,
                                false,
                                WakeUps.NONE))));
    }
}
