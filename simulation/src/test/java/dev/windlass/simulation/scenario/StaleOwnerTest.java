package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.world.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is paused while a window is published, and wakes up without hearing that it has lost its partition. */
class StaleOwnerTest {
    @ParameterizedTest
    @ValueSource(strings = {"results", "input"})
    void aReturningOwnerDoesNotAnswerFromWhatItHeldBefore(String read) {
        Scenario s = new Scenario(1);
        s.partitions = s.nodes;
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            int coordinator = s.clients.status().coordinator();
            List<Integer> others = s.cluster.nodes().stream()
                    .filter(node -> node != coordinator)
                    .toList();
            int asker = others.getFirst();
            List<Integer> stale = List.of(others.getLast());
            Topology topology = s.cluster.site().topology();

            s.cluster.process(stale.getFirst()).pause();
            for (int batch = 0; batch < 30; batch++) {
                s.submit(1, 5);
            }
            s.clients.publish(1);
            s.world.sleep(10_000);
            long epoch = s.clients.status().epoch();

            // It answers the directives from before it was given up, but hears no new one, and so passes no trial.
            topology.cut(List.of(coordinator), stale);
            s.cluster.process(stale.getFirst()).resume();
            for (int turn = 0; turn < 10; turn++) {
                for (int node : List.of(asker, stale.getFirst())) {
                    if (read.equals("results")) {
                        s.clients.reader().results(node, 1);
                    } else {
                        s.clients.reader().input(node, 1);
                    }
                }
                s.world.sleep(300);
            }
            assertThat(s.clients.reader().status(asker).orElseThrow().epoch()).isEqualTo(epoch);

            topology.mend(List.of(coordinator), stale);
            s.clients.verify(2);
        });
    }
}
