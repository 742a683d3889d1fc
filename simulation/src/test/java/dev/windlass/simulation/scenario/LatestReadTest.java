package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.world.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read of the latest window starts on the one that its node knows of, before the coordinator has confirmed it. */
class LatestReadTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNodeThatMissedACommitDoesNotAnswerFromTheWindowBefore(long seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            s.submit(1, 20);
            List<Integer> coordinator = List.of(s.clients.status().coordinator());
            int behind = (coordinator.getFirst() + 1) % s.nodes;
            int witness = (behind + 1) % s.nodes;
            Topology topology = s.cluster.site().topology();

            topology.cut(coordinator, List.of(behind));
            var _ = s.world.fork(() -> s.close(1));
            s.await("publish window 1", () -> s.clients.reader().latest(witness).orElse(0L) == 1);
            List<Long> tried = new ArrayList<>();
            List<Long> answers = new ArrayList<>();
            s.cluster
                    .process(behind)
                    .start(() -> answers.add(s.cluster.engine(behind).readLatest(window -> {
                        tried.add(window.window());
                        topology.mend(coordinator, List.of(behind));
                        return window.window();
                    })));

            s.await("answer", () -> !answers.isEmpty());
            assertThat(tried).containsExactly(0L, 1L);
            assertThat(answers).containsExactly(1L);
            s.clients.verify(2);
        });
    }

    /** Nearly every write is a commit, and the firewall has a successor show one before its writer has heard the answer. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aCoordinatorThatAwaitsItsCommitDoesNotAnswerFromTheWindowBefore(long seed) {
        Scenario s = new Scenario(seed);
        s.clock = ClockMode.WALL;
        s.windowMillis = 100;
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            int witness = (coordinator + 1) % s.nodes;
            s.cluster.site().topology().machine(coordinator).setSlowdown(200);
            s.world.sleep(2_000 + s.world.random().nextInt(500));

            s.cluster.site().refuseConnections(s.cluster.nodes(), coordinator);
            for (int turn = 0; turn < 100; turn++) {
                s.world.start(() -> s.clients.reader().latest(witness));
                s.world.start(() -> s.clients.reader().latest(coordinator));
                s.world.sleep(10);
            }
            s.world.sleep(5_000);

            assertThat(s.clients.status().coordinator()).isNotEqualTo(coordinator);
        });
    }
}
