package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClusterStatus;
import dev.windlass.simulation.workload.Components;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only a large cluster does: it spares its voters, and relays messages over several hops. */
class LargeClusterTest {
    private static final int WINDOWS = 4;

    @ParameterizedTest
    @ValueSource(ints = {40, 72})
    void staysExactWhileWorkersAndCoordinatorsAreKilled(int nodes) {
        Scenario s = new Scenario(nodes);
        s.nodes = nodes;
        s.partitions = nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, 300);
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                for (int batch = 0; batch < 10; batch++) {
                    s.submit(window, 8);
                }
                int victim = window % 2 == 0 ? s.clients.status().coordinator() : nodes - window;
                s.close(window);
                s.crash(s.cluster.process(victim), 3_000);
                s.clients.publish(window);
                s.clients.awaitHealth();
            }
            s.clients.verify(WINDOWS);

            assertThat(s.clients.status().nodes())
                    .filteredOn(node -> node.partitions() == 0)
                    .extracting(ClusterStatus.NodeStatus::id)
                    .containsExactly(0, 1, 2, 3, 4);
        });
    }

    @Test
    void afterAPowerCutAFewEarlyNodesGetNoWorkAndTheLateOnesJoinTogether() {
        Scenario s = new Scenario(1);
        s.nodes = 40;
        s.partitions = 40;
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            s.cluster.nodes().forEach(node -> s.cluster.process(node).kill());

            IntStream.range(0, 10).forEach(s.cluster::start);
            s.world.sleep(30_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);

            IntStream.range(10, 25).forEach(s.cluster::start);
            s.world.sleep(30_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 1);

            for (int node = 25; node < 40; node++) {
                s.cluster.start(node);
                s.world.sleep(300);
            }
            s.clients.awaitHealth();
            // One plan lets all 15 in. The last node that still waits for their copies may be dropped, and return.
            assertThat(s.clients.status().epoch()).isBetween(epoch + 2, epoch + 4);
        });
    }
}
