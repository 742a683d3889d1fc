package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.world.Slowness;
import dev.windlass.simulation.world.Topology.Port;
import org.junit.jupiter.api.Test;

class StutteringCoordinatorTest {
    /** The probes that went unanswered in the outage say nothing of how slow a typical node is. */
    @Test
    void itMakesWayAlsoJustAfterAnOutage() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.clients.awaitHealth();
            s.cluster.site().topology().cutPort(Port.ENGINE, s.cluster.nodes(), s.cluster.nodes());
            s.world.sleep(8_000);
            s.cluster.site().topology().mendPorts();
            s.clients.awaitHealth();

            assertMakesWay(s);
        });
    }

    /** It makes only a third of the rounds, by which such delays are forgotten. */
    @Test
    void itMakesWayAlsoJustAfterAllNodesWereSlow() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(200_000));
            s.world.sleep(8_000);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(0));

            assertMakesWay(s);
        });
    }

    private static void assertMakesWay(Scenario s) {
        int node = s.clients.status().coordinator();

        Slowness.STUTTER.inflictOn(s.world, s.cluster.process(node).machine());
        s.world.sleep(50_000);

        assertThat(s.clients.status().coordinator()).isNotEqualTo(node);
    }
}
