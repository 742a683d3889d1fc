package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.world.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No read takes an earlier window as the latest than one that has been shown, whichever nodes have missed its commit. */
class LatestReadTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNodeThatMissedACommitDoesNotAnswerFromTheWindowBefore(long seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 6;
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            s.submit(1, 20);
            List<Integer> coordinator = List.of(s.clients.status().coordinator());
            // A voter would hear of the commit from other nodes' reads.
            int behind = 5;
            int witness = (coordinator.getFirst() + 1) % behind;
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

    /** Of the three voters that knew of the window, the only one on the reader's side has lost its memory. */
    @Test
    void aVoterThatHasRestartedDoesNotAnswerFromNothing() {
        Scenario s = new Scenario(1);
        // Voters then own nothing, so windows go on without two of them.
        s.nodes = Tuning.SPARE_VOTERS_FROM_NODES;
        s.run(() -> {
            s.clients.publish(0);
            List<Integer> behind = List.of(3, 4);
            List<Integer> rest = s.cluster.nodes().stream()
                    .filter(node -> node != 2 && !behind.contains(node))
                    .toList();
            separate(s, behind, rest);
            separate(s, behind, List.of(2));
            s.clients.publish(1);

            s.cluster.process(2).kill();
            join(s, behind, List.of(2));
            separate(s, rest, List.of(2));
            s.world.start(() -> s.clients.reader().latest(3));
            s.cluster.start(2);

            s.await("read on the other side", () -> s.clients.reader().latest(3).equals(Optional.of(1L)));
        });
    }

    /** The coordinator's frames are lost from its commit on, except those to one node, which then shows the window. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aWindowThatFewVotersKnowOfIsShownOnlyOnceMostDo(long seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            s.clients.publish(0);
            int coordinator = s.clients.status().coordinator();
            List<Integer> others = s.cluster.nodes().stream()
                    .filter(node -> node != coordinator)
                    .toList();
            // The first write closes the window, and the second commits it.
            int[] writes = {0};
            s.meter().set((operation, process) -> {
                if (operation == Operation.METADATA_WRITE && process.node() == coordinator && ++writes[0] == 2) {
                    s.cluster.site().topology().cut(List.of(coordinator), others.subList(1, others.size()));
                    return true;
                }
                return false;
            });
            s.world.start(() -> s.close(1));

            for (int turn = 0; turn < 50; turn++) {
                others.forEach(s.clients.reader()::latest);
            }
            s.clients.publish(1);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aClusterThatHasGrownFromThreeVotersToFiveIsReadWithoutTwoOfTheThree(long seed) {
        Scenario s = new Scenario(seed);
        s.runFromTheStart(() -> {
            s.cluster.site().setLineup(Lineup.of(3), 0);
            s.clients.awaitHealth();
            s.cluster.site().setLineup(Lineup.of(5), 2_000);
            for (int window = 0; window < 8; window++) {
                s.clients.publish(window);
                s.cluster.nodes().forEach(s.clients.reader()::latest);
                s.world.sleep(300);
            }
            s.clients.awaitHealth();

            s.cluster.process(0).kill();
            s.cluster.process(1).kill();

            assertThat(s.clients.reader().latest(3)).contains(7L);
        });
    }

    private static void separate(Scenario s, List<Integer> some, List<Integer> others) {
        s.cluster.site().topology().cut(some, others);
        s.cluster.site().topology().cut(others, some);
    }

    private static void join(Scenario s, List<Integer> some, List<Integer> others) {
        s.cluster.site().topology().mend(some, others);
        s.cluster.site().topology().mend(others, some);
    }
}
