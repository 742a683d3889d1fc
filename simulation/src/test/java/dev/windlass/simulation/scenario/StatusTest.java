package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClusterStatus.NodeState;
import dev.windlass.engine.ClusterStatus.NodeStatus;
import dev.windlass.engine.platform.Lineup;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Disks are taken away on the word of a status. */
class StatusTest {
    private final Scenario s = new Scenario(1);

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
}
