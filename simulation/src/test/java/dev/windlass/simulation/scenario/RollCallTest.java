package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import org.junit.jupiter.api.Test;

class RollCallTest {
    @Test
    void withoutACoordinatorTheStatusStillTellsWhichNodesAnswer() {
        Scenario s = new Scenario(1);
        s.nodes = 4;
        s.run(() -> {
            s.cluster.crash(0);
            s.cluster.process(1).pause();
            s.world.sleep(8_000);
            var _ = s.clients.reader().status(2);
            s.world.sleep(1_000);

            assertThat(s.clients.reader().status(2).orElseThrow().nodes())
                    .extracting(NodeStatus::detail)
                    .containsExactly("does not answer node 2", "does not answer node 2", "", "answers node 2");
        });
    }
}
