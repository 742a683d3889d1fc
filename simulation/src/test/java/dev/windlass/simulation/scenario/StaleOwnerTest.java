package dev.windlass.simulation.scenario;

import dev.windlass.simulation.world.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is paused while a window is published, and gets its old partition back in a plan that it does not hear. */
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

            // It answers the directives from before it was given up, which earns it a place, but hears no new one.
            topology.cut(List.of(coordinator), stale);
            s.cluster.process(stale.getFirst()).resume();
            s.await(
                    "make a plan with the node",
                    () -> s.clients.reader().status(asker).orElseThrow().epoch() > epoch);
            if (read.equals("results")) {
                s.clients.reader().results(asker, 1);
            } else {
                s.clients.reader().input(asker, 1);
            }

            topology.mend(List.of(coordinator), stale);
            s.clients.verify(2);
        });
    }
}
