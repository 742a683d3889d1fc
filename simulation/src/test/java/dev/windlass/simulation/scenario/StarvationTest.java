package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.Slowness;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose nodes all lack CPU is slow but stable, and one without that lack notices a failure at once. */
class StarvationTest {
    private static final int LEARNING_MILLIS = 20_000;
    private static final int STARVED_MILLIS = 180_000;
    private static final int FORGETTING_MILLIS = 70_000;
    private static final long NOTICE_MILLIS = 2_600;

    private boolean starved = true;

    @ParameterizedTest
    @CsvSource({"5,MANUAL", "5,WALL", "20,MANUAL", "20,WALL"})
    void withEveryNodePausedAgainAndAgainThePlanStaysAndWindowsArePublished(int nodes, ClockMode clock) {
        Scenario s = new Scenario(nodes);
        s.nodes = nodes;
        s.partitions = nodes;
        s.clock = clock;
        s.run(() -> {
            s.cluster.nodes().forEach(node -> s.world.start(() -> starve(s, s.cluster.process(node))));
            s.world.start(() -> sendWindows(s));
            s.world.sleep(LEARNING_MILLIS);
            ClusterStatus before = statusOfCoordinator(s);
            s.world.sleep(STARVED_MILLIS);
            ClusterStatus after = statusOfCoordinator(s);
            starved = false;

            // A node that was dropped while the coordinator was learning is still to be let in again.
            assertThat(after.epoch() - before.epoch()).isLessThanOrEqualTo(2);
            assertThat(after.published()).isNotNull().isNotEqualTo(before.published());
            s.world.sleep(FORGETTING_MILLIS);
            assertPauseIsNoticed(s, (after.coordinator() + 1) % nodes, 8_000);
            s.clients.verify(2);
        });
    }

    @ParameterizedTest
    @CsvSource({"3000, 1", "8000, 1", "3000, 2", "8000, 2", "3000, 3", "8000, 3", "3000, 4", "3000, 5", "3000, 6"})
    void nodesThatArePausedOneAtATimeAreEachNoticedAtOnce(int pauseMillis, int seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            for (int turn = 0; turn < 12; turn++) {
                assertPauseIsNoticed(s, (s.clients.status().coordinator() + 1 + turn % 4) % s.nodes, pauseMillis);
                s.world.sleep(10_000 - pauseMillis);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aSingleNodeThatStuttersCountsTheTimeInWhichItRunsAndPublishes(int seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 1;
        s.clock = ClockMode.WALL;
        s.run(() -> {
            Runnable cure =
                    Slowness.STUTTER.inflictOn(s.world, s.cluster.process(0).machine());
            for (int turn = 0; turn < 10; turn++) {
                long now = s.clients.watermark().now();
                assertThat(s.clients.writer().submitAt(now).accepts(now)).isTrue();
                s.clients.publish(now / s.windowMillis);
            }
            cure.run();
            s.clients.verify(2);
        });
    }

    /** The others' pause takes the metadata store out, and the coordinator's own outlasts it by 2 s. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aStarvedCoordinatorKeepsItsOfficeIfItIsPausedAsTheStoreReturns(int seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            List<NodeProcess> others = IntStream.rangeClosed(1, 3)
                    .mapToObj(step -> s.cluster.process((coordinator + step) % s.nodes))
                    .toList();
            // Three silences teach the coordinator that the cluster is starved. The store may fail over meanwhile.
            for (NodeProcess other : others) {
                pause(s, other, 4_000);
                s.world.sleep(5_000);
            }
            int starvedCoordinator = statusOfCoordinator(s).coordinator();

            IntStream.rangeClosed(1, 3)
                    .forEach(step -> pause(s, s.cluster.process((starvedCoordinator + step) % s.nodes), 7_000));
            s.world.sleep(6_500);
            pause(s, s.cluster.process(starvedCoordinator), 2_500);
            s.world.sleep(10_000);

            assertThat(statusOfCoordinator(s).coordinator()).isEqualTo(starvedCoordinator);
        });
    }

    /** A pause stays in the others' timings for seconds, and a second one follows while it does. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aStarvedCoordinatorDoesNotTakeItsOwnPausesForSlowness(int seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 7;
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            for (int other = 4; other < s.nodes; other++) {
                pause(s, s.cluster.process(other), 4_000);
                s.world.sleep(4_500);
            }
            for (int turn = 0; turn < 2; turn++) {
                pause(s, s.cluster.process(coordinator), 3_000);
                s.world.sleep(5_000);
            }
            s.world.sleep(3_000);

            ClusterStatus after = statusOfCoordinator(s);
            assertThat(after.nodes()).allMatch(node -> node.slow() == null);
            assertThat(after.coordinator()).isEqualTo(coordinator);
        });
    }

    private static void pause(Scenario s, NodeProcess process, int millis) {
        process.pause();
        s.world.after(millis * 1_000L, process::resume);
    }

    /** Pauses a node for 2 to 4 s, about every 13 s. */
    private void starve(Scenario s, NodeProcess process) {
        s.world.sleep(s.world.random().nextInt(20_000));
        while (starved) {
            process.pause();
            s.world.sleep(s.world.random().nextInt(2_000, 4_000));
            process.resume();
            s.world.sleep(s.world.random().nextInt(20_000));
        }
    }

    private void sendWindows(Scenario s) {
        for (long window = 0; starved; window++) {
            if (s.clock == ClockMode.MANUAL) {
                s.submit(window, 5);
                s.close(window);
            } else {
                long now = s.clients.watermark().now();
                assertThat(s.clients.writer().submitAt(now).accepts(now))
                        .as("a timely record is accepted")
                        .isTrue();
            }
            s.world.sleep(5_000);
        }
    }

    private static ClusterStatus statusOfCoordinator(Scenario s) {
        ClusterStatus status = s.clients.status();
        while (status.coordinator() == null) {
            s.world.sleep(100);
            status = s.clients.status();
        }
        return status;
    }

    private static void assertPauseIsNoticed(Scenario s, int node, int pauseMillis) {
        int coordinator = s.clients.status().coordinator();
        pause(s, s.cluster.process(node), pauseMillis);
        s.world.sleep(NOTICE_MILLIS);
        assertThat(s.clients
                        .reader()
                        .status(coordinator)
                        .orElseThrow()
                        .nodes()
                        .get(node)
                        .state())
                .isEqualTo(ClusterStatus.NodeState.DOWN);
        s.world.sleep(pauseMillis - NOTICE_MILLIS);
    }
}
