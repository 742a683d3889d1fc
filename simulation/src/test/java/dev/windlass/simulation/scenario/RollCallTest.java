package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollCallTest {
    @Test
    void aLargeClusterIsCalledInTurns() {
        Scenario s = new Scenario(1);
        s.nodes = 104;
        s.run(() -> {
            // These include every voter.
            IntStream.range(0, 100).forEach(s.cluster::crash);
            s.world.sleep(20_000);
            for (int second = 0; second < 4; second++) {
                var _ = s.clients.reader().status(102);
                s.world.sleep(1_000);
            }

            assertThat(s.clients.reader().status(102).orElseThrow().nodes())
                    .extracting(NodeStatus::detail)
                    .startsWith("does not answer node 102")
                    .endsWith(
                            "does not answer node 102", "answers node 102", "answers node 102", "", "answers node 102");
        });
    }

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
