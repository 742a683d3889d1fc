package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.simulation.workload.Sums;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node of six takes nearly three times as long for a superstep as the others, which is not slow enough for the quarantine. */
class SparedNodeTest {
    private static final int SLOW = 5;
    private static final int STEP_MILLIS = 1_000;

    private final Scenario s = new Scenario(1);
    private int published = -1;

    @Test
    void itOwnsNothingAndStoresNothingNewUntilItsTrial() {
        onceSpared(() -> {
            long stored = s.cluster.site().ledgers().bytesOn(SLOW);
            long all = s.cluster.site().ledgers().bytes();
            s.cluster.process(SLOW).machine().setComputeDelayMillis(STEP_MILLIS);
            s.world.sleep(60_000);

            assertThat(s.cluster.site().ledgers().bytes()).isGreaterThan(all);
            assertThat(s.cluster.site().ledgers().bytesOn(SLOW)).isLessThanOrEqualTo(stored);
            assertThat(statusOfSlow().partitions()).isZero();

            s.world.sleep(360_000);
            assertThat(statusOfSlow().partitions()).isEqualTo(3);
        });
    }

    @Test
    void windowsGoOnWhenAnotherNodeFails() {
        onceSpared(() -> {
            s.cluster.crash(2);
            int before = published;
            s.world.sleep(60_000);

            assertThat(published).isGreaterThan(before + 1);
        });
    }

    private NodeStatus statusOfSlow() {
        return s.clients.status().nodes().get(SLOW);
    }

    private void onceSpared(Runnable script) {
        s.nodes = 6;
        s.partitions = 18;
        s.workload = new Sums(20_000, 1, 4, false);
        s.run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster
                            .process(node)
                            .machine()
                            .setComputeDelayMillis(node == SLOW ? STEP_MILLIS * 29 / 10 : STEP_MILLIS));
            s.world.start(this::keepBusy);
            s.world.sleep(150_000);
            assertThat(statusOfSlow().partitions()).isZero();
            assertThat(statusOfSlow().slow()).isNull();
            script.run();
        });
    }

    private void keepBusy() {
        for (int window = 0; ; window++) {
            int current = window;
            IntStream.range(0, 100)
                    .mapToObj(_ -> s.world.fork(() -> s.submit(current, 4)))
                    .toList()
                    .forEach(CompletableFuture::join);
            s.clients.publish(window);
            published = window;
        }
    }
}
