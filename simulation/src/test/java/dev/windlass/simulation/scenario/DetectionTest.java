package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.world.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon each kind of failure is acted on, in simulated time, and that acting on a wrong guess is safe. */
class DetectionTest {
    /** After this long without a late answer, a cluster is steady. */
    private static final int STEADY_MILLIS = 20_000;

    /** A voter may lead the simulated metadata store, which takes up to 3 s to replace it. */
    private static final int NOT_A_VOTER = 6;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCrashedWorkerIsReplacedAtOnce(int seed) {
        Scenario s = sevenNodes(seed);
        assertThat(lagWith(s, () -> s.cluster.crash(NOT_A_VOTER))).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPausedWorkerIsReplacedInASecondAndAHalf(int seed) {
        Scenario s = sevenNodes(seed);
        assertThat(lagWith(s, () -> s.cluster.process(NOT_A_VOTER).pause())).isBetween(1_000L, 1_800L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCutInOneDirectionBetweenTwoWorkersCostsUnderFourSeconds(int seed) {
        Scenario s = sevenNodes(seed);
        assertThat(lagWith(s, () -> s.cluster.site().topology().cut(List.of(5), List.of(NOT_A_VOTER))))
                .isLessThan(4_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneLateAnswerMakesTheClusterWaitOutAPauseThatItWouldHaveActedOn(int seed) {
        Scenario s = sevenNodes(seed);
        s.run(() -> {
            s.world.sleep(STEADY_MILLIS);
            long epoch = s.clients.status().epoch();
            pause(s, 5, 900);
            s.world.sleep(120_000);
            pause(s, NOT_A_VOTER, 1_700);
            s.world.sleep(1_000);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
        });
    }

    /** The old coordinator runs on with its lease, and hears nothing of its successor. Every read is checked. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aCoordinatorThatOnlySeemsToHaveCrashedIsNotReadFromAfterItsSuccessorHasPublished(int seed) {
        Scenario s = sevenNodes(seed);
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            s.submit(1, 20);
            int old = s.clients.status().coordinator();
            List<Integer> others =
                    s.cluster.nodes().stream().filter(node -> node != old).toList();
            Topology topology = s.cluster.site().topology();

            s.cluster.site().refuseConnections(others, old);
            topology.cut(others, List.of(old));
            closeThroughAnyNodeThatWorks(s, 1);
            for (int read = 0; read < 200; read++) {
                s.world.start(() -> s.clients.reader().latest(others.getFirst()));
                s.world.start(() -> s.clients.reader().latest(old));
                s.world.sleep(10);
            }
            topology.mend(others, List.of(old));
            s.clients.verify(2);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCoordinatorThatSeemsToHaveCrashedIsSucceededAtOnce(int seed) {
        Scenario s = sevenNodes(seed);
        s.run(() -> {
            int old = s.clients.status().coordinator();
            s.cluster.site().refuseConnections(s.cluster.nodes(), old);
            s.world.sleep(200);

            assertThat(s.clients.status().coordinator()).isNotNull().isNotEqualTo(old);
        });
    }

    private static Scenario sevenNodes(int seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 7;
        s.partitions = 14;
        return s;
    }

    /** Returns the time from a fault until a window that closes with it is published. */
    private static long lagWith(Scenario s, Runnable fault) {
        long[] lag = new long[1];
        s.run(() -> {
            s.world.sleep(STEADY_MILLIS);
            s.submit(0, 200);
            int coordinator = s.clients.status().coordinator();
            long start = s.world.millis();
            fault.run();
            closeThroughAnyNodeThatWorks(s, 0);
            s.await("publish", () -> s.clients.reader().latest(coordinator).orElse(-1L) >= 0);
            lag[0] = s.world.millis() - start;
            s.clients.verify(1);
        });
        return lag[0];
    }

    private static void closeThroughAnyNodeThatWorks(Scenario s, long window) {
        s.cluster.nodes().forEach(_ -> s.world.start(() -> s.close(window)));
    }

    private static void pause(Scenario s, int node, int millis) {
        s.cluster.process(node).pause();
        s.world.sleep(millis);
        s.cluster.process(node).resume();
    }
}
