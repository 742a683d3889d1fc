package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.Sums;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input with a record or two in each of very many windows. */
class SparseHistoryTest {
    private static final int MANY_WINDOWS = 50_000;

    private final Scenario s = new Scenario(1);

    SparseHistoryTest() {
        s.nodes = 3;
        s.partitions = 3;
        s.futureWindows = MANY_WINDOWS;
        s.workload = new Sums(40, 1, 2, false);
    }

    @Test
    void aWaitingWindowTakesLittleMoreThanItsRecordsAlsoAfterARestart() {
        Set<Long> prepared = new HashSet<>();
        s.probe.prepare = (place, _) -> prepared.add(place.window());
        s.run(() -> {
            submitOneEach(LongStream.range(0, MANY_WINDOWS));
            restartAll();
            s.world.sleep(1_000);

            assertThat(prepared).hasSizeBetween(1, 16);
            assertThat(s.clients.status().backlogBytes()).isBetween(1L, 64L * MANY_WINDOWS);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void windowsThatSeveralBatchesShareAreExactThroughRestarts(boolean withCheckpoints) {
        s.tuning = withCheckpoints ? s.tuning.withSegmentBytes(4_096) : s.tuning;
        s.run(() -> {
            for (int step = 1; step <= 5; step++) {
                int stride = step;
                submitOneEach(
                        LongStream.range(0, 700).map(window -> 699 - window).filter(window -> window % stride == 0));
            }
            s.clients.publish(300);
            s.world.sleep(2_000);
            restartAll();
            submitOneEach(LongStream.range(400, 700));
            s.clients.verify(700);
        });
    }

    @Test
    void theCostOfWindowsCountsAgainstTheRoomForInput() {
        s.memoryBytes = 1 << 20;
        s.run(() -> {
            CompletableFuture<Void> producer = s.world.fork(() -> {
                for (long first = 0; first < 1_500; first += 50) {
                    submitOneEach(LongStream.range(first, first + 50));
                }
            });
            s.world.sleep(5_000);
            assertThat(producer).isNotDone();

            s.close(1_500);
            s.clients.expect("send the rest", producer::join);
            s.clients.verify(3);
        });
    }

    private void submitOneEach(LongStream windows) {
        s.clients
                .writer()
                .submitAt(windows.map(window -> window * s.windowMillis).toArray());
    }

    private void restartAll() {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        s.clients.awaitHealth();
    }
}
