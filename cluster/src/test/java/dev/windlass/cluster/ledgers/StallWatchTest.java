package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StallWatchTest {
    private static final int TICKS_PER_SECOND = 10;

    private record Writer(long appendsStarted, long appendsFinished, List<Integer> nodes)
            implements StallWatch.Watched {
        @Override
        public void replace(int node) {
            throw new AssertionError("No node is slow");
        }

        @Override
        public void giveUp() {
            throw new AssertionError("The writer has a node to wait for");
        }
    }

    private static final Writer STALLED = new Writer(1, 0, List.of(0, 1, 2));

    @Test
    void theOneSilentBookieOfAStalledWriterIsDroppedAfterAboutASecond() {
        assertThat(droppedAfter(TICKS_PER_SECOND / 2, 5, STALLED, Set.of(1))).isEmpty();
        assertThat(droppedAfter(TICKS_PER_SECOND + 2, 5, STALLED, Set.of(1))).containsExactly(1);
    }

    @Test
    void anIdleWriterDropsNobody() {
        assertThat(droppedAfter(5 * TICKS_PER_SECOND, 5, new Writer(1, 1, List.of(0, 1, 2)), Set.of(1)))
                .isEmpty();
    }

    @Test
    void aSilentBookieIsKeptWhenNoneCanTakeItsPlace() {
        assertThat(droppedAfter(5 * TICKS_PER_SECOND, 3, STALLED, Set.of(1))).isEmpty();
    }

    @Test
    void aWriterWaitsForASilentBookieThatItCannotSpareHoweverOftenTheOthersAnswer() {
        assertThat(droppedAfter(60 * TICKS_PER_SECOND, 3, STALLED, Set.of(1))).isEmpty();
    }

    @Test
    void whenEveryBookieIsSlowOnlyTwoAreDropped() {
        assertThat(droppedAfter(5 * TICKS_PER_SECOND, 200, STALLED, Set.of(0, 1, 2)))
                .hasSize(2);
    }

    @Test
    void aBookieThatTheCoordinatorHasGivenUpIsDroppedWithoutAProbeIfAnotherCanTakeItsPlace() {
        assertThat(droppedAfter(2, 5, STALLED, Set.of(1), Set.of(1))).containsExactly(1);
        assertThat(droppedAfter(5 * TICKS_PER_SECOND, 3, STALLED, Set.of(1), Set.of(1)))
                .isEmpty();
    }

    private static Set<Integer> droppedAfter(int ticks, int nodes, Writer writer, Set<Integer> silent) {
        return droppedAfter(ticks, nodes, writer, silent, Set.of());
    }

    private static Set<Integer> droppedAfter(
            int ticks, int nodes, Writer writer, Set<Integer> silent, Set<Integer> avoided) {
        Peers peers =
                new Peers(NodeConfig.onLoopback(0, nodes, 1_000, Path.of("unused")), Duration.ofMinutes(1), () -> 0);
        peers.avoid(avoided);
        Set<Integer> dropped = new TreeSet<>();
        Queue<Runnable> due = new ArrayDeque<>();
        StallWatch watch = new StallWatch(
                peers,
                node -> silent.contains(node) ? new CompletableFuture<>() : CompletableFuture.completedFuture(null),
                dropped::add,
                due::add);
        watch.watch(writer);
        watch.wake();
        for (int tick = 0; tick < ticks && !due.isEmpty(); tick++) {
            due.remove().run();
        }
        return dropped;
    }
}
