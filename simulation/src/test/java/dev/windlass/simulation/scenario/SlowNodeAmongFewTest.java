package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.world.Slowness;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster with few nodes or none to spare settles on one plan while a node is slow, and goes on publishing. */
class SlowNodeAmongFewTest {
    private static final int WINDOWS = 10;

    private final Scenario s = new Scenario(1);
    private int window;

    static Stream<Arguments> nodesAndSlowness() {
        return IntStream.of(1, 3, 4)
                .boxed()
                .flatMap(nodes -> Stream.of(Slowness.LATE_PACKETS, Slowness.SLOW_DISK, Slowness.STUTTER)
                        .map(slowness -> Arguments.of(nodes, slowness)));
    }

    @ParameterizedTest
    @MethodSource("nodesAndSlowness")
    void itStaysOutUnlessItIsTheOnlyOne(int nodes, Slowness slowness) {
        s.nodes = nodes;
        s.run(() -> {
            int victim = s.world.pick(s.cluster.nodes());
            Runnable cure =
                    slowness.inflictOn(s.world, s.cluster.site().topology().machine(victim));
            publishForAWhile();
            long epoch = s.clients.status().epoch();
            publishForAWhile();

            ClusterStatus status = s.clients.status();
            assertThat(status.epoch()).isEqualTo(epoch);
            assertThat(status.nodes())
                    .filteredOn(node -> node.partitions() == 0)
                    .map(ClusterStatus.NodeStatus::id)
                    .containsExactly(nodes == 1 ? new Integer[0] : new Integer[] {victim});

            cure.run();
            s.await(
                    "give the node work",
                    () -> s.clients.status().nodes().get(victim).partitions() > 0);
            s.clients.verify(2);
        });
    }

    private void publishForAWhile() {
        for (int end = window + WINDOWS; window < end; window++) {
            s.submit(window, 20);
            s.clients.publish(window);
            s.world.sleep(3_000);
        }
    }
}
