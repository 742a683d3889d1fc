package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.world.Machine;
import java.time.Duration;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Disks are taken away on the word of a status. */
class StatusTest {
    private final Scenario s = new Scenario(1);

    @Test
    void aNodeWithoutPartitionsDoesNotPutOffTheCheckOfItsCopies() {
        Scenario few = new Scenario(1);
        few.partitions = 3;
        few.run(() -> {
            few.world.sleep(2_000);

            assertThat(few.cluster.nodes())
                    .noneMatch(node -> few.cluster.process(node).machine().isCatchingUp());
        });
    }

    @Test
    void aStepThatIsAnnouncedDoesNotTakeANodeThatHasJustDiedForUp() {
        s.run(() -> {
            s.cluster.site().setLineup(new Lineup(s.nodes, Set.of(), Set.of(), true), 0);
            s.world.sleep(1_000);
            assertThat(s.cluster.engine(0).status().nodes()).allMatch(node -> node.state() == NodeState.UP);

            s.crash(s.cluster.process(3), 10_000);

            assertThat(s.cluster.engine(0).status().nodes())
                    .filteredOn(node -> node.state() != NodeState.UP)
                    .extracting(NodeStatus::id)
                    .containsExactly(3);
        });
    }

    @Test
    void aNodeThatIsAboutToRestartSaysSo() {
        s.run(() -> {
            s.cluster.process(3).start(() -> s.cluster.engine(3).handOver(Duration.ofMinutes(1)));
            s.world.sleep(5_000);

            assertThat(s.cluster.engine(0).status().nodes())
                    .filteredOn(node -> !node.detail().isEmpty())
                    .extracting(NodeStatus::id, NodeStatus::detail)
                    .containsExactly(tuple(3, "is handing over its partitions before it stops"));
        });
    }

    /** A node that starts seals the open ledgers that it holds, and their writers find out at their next append. */
    @Test
    void replacingASealedLedgerIsNoOutage() {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            s.world.sleep(15_000);
            long first = s.clients.status().published() + 1;
            s.cluster.nodes().forEach(s.cluster.site().ledgers()::sealLedgersOn);
            s.world.start(() -> {
                for (int batch = 0; batch < 20; batch++) {
                    s.clients.writer().submitAt(Machine.START_MILLIS + s.world.millis());
                    s.world.sleep(200);
                }
            });

            for (long end = s.world.millis() + 8_000; s.world.millis() < end; s.world.sleep(1)) {
                ClusterStatus status = s.cluster.engine(0).status();
                assertThat(status.nodes()).allMatch(node -> node.state() == NodeState.UP);
                assertThat(status.ready()).isTrue();
            }
            assertThat(LongStream.range(first, first + 6)
                            .mapToObj(window -> s.cluster.engine(0).summary(window, Duration.ZERO)))
                    .allMatch(window -> window.publishedAt() - window.dueAt() < 500);
        });
    }
}
