package dev.windlass.simulation.scenario;

import org.junit.jupiter.api.Test;

class KeepingTest {
    private final Scenario s = new Scenario(1);

    @Test
    void aCoordinatorThatWasToldToKeepLessDeletesNothingThatTheOthersKeep() {
        s.run(() -> {
            for (int window = 0; window < 20; window++) {
                s.submit(window, 10);
                s.clients.publish(window);
            }
            s.cluster.setKeptWindows(2);
            for (int node : s.cluster.nodes().subList(0, 4)) {
                s.crash(s.cluster.process(node), 100);
                s.clients.awaitHealth();
            }
            s.cluster.setKeptWindows(s.keptWindows);
            s.crash(s.cluster.process(4), 100);
            s.clients.awaitHealth();
            s.clients.verify(20);
        });
    }
}
