package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow machine loses its work, but only if the others are faster. */
class SlowNodeTest {
    private static final int SLOWDOWN = 500;
    private static final int WINDOWS = 10;
    private static final int BACKLOG_WINDOWS = 50;

    private final Scenario s = new Scenario(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowNodeIsDroppedStaysOutAndReturnsOnceItIsFast(boolean isCoordinator) {
        s.run(() -> {
            int node = (s.clients.status().coordinator() + (isCoordinator ? 0 : 1)) % s.nodes;
            machine(node).setSlowdown(SLOWDOWN);
            publishWindows();
            s.world.sleep(20_000);
            long epoch = s.clients.status().epoch();
            s.world.sleep(120_000);

            ClusterStatus status = s.clients.status();
            assertThat(status.epoch()).isEqualTo(epoch);
            assertThat(status.coordinator()).isNotEqualTo(node);
            assertThat(status.nodes().get(node).state()).isEqualTo(ClusterStatus.NodeState.EXCLUDED);
            assertThat(status.nodes().get(node).detail()).contains("slower");

            machine(node).setSlowdown(1);
            s.clients.awaitHealth();
            s.clients.verify(WINDOWS);
        });
    }

    /** Their probes pass, and windows would wait for them as soon as a superstep needed such a call. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nodesWithHungCallsToTheirDisksAreNamedAndStayOutUntilTheCallsReturn(int count) {
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            int[] hung = IntStream.range(coordinator, coordinator + count)
                    .map(node -> node % s.nodes)
                    .toArray();
            IntStream.of(hung).forEach(node -> s.cluster.site().disk(node).setHungCall(true));

            for (long millis : new long[] {20_000, 120_000}) {
                s.world.sleep(millis);
                ClusterStatus status = s.clients.status();
                assertThat(status.coordinator()).isNotEqualTo(coordinator);
                for (int node : hung) {
                    assertThat(status.nodes().get(node).partitions()).isZero();
                    assertThat(status.nodes().get(node).slow()).isEqualTo(Bottleneck.DISK);
                }
            }

            IntStream.of(hung).forEach(node -> s.cluster.site().disk(node).setHungCall(false));
            s.clients.awaitHealth();
            publishWindows();
            s.clients.verify(WINDOWS);
        });
    }

    /** A node that is fast as soon as it has lost its work makes the cluster more patient with slowness, but not with a hung call. */
    @Test
    void eachOfManyBriefHangsIsFoundAsSoonAsTheFirst() {
        s.run(() -> {
            for (int turn = 1; turn < s.nodes; turn++) {
                int node = (s.clients.status().coordinator() + turn) % s.nodes;
                long since = s.world.millis();
                s.cluster.site().disk(node).setHungCall(true);
                while (s.clients.status().nodes().get(node).slow() == null) {
                    s.world.sleep(250);
                }
                assertThat(s.world.millis() - since).isLessThan(15_000);

                s.cluster.site().disk(node).setHungCall(false);
                s.clients.awaitHealth();
            }
        });
    }

    @Test
    void aSlowNodeIsDroppedThoughAnEarlierAttemptAtTheWindowFailed() {
        s.workload = new Sums(40, 200, 2, true);
        s.run(() -> {
            int node = (s.clients.status().coordinator() + 1) % s.nodes;
            s.probe.superstep = (_, _) -> {
                s.probe.superstep = (_, _) -> {};
                machine(node).setSlowdown(SLOWDOWN);
                throw new IllegalStateException("fails once");
            };
            s.submit(0, 20);
            s.clients.verify(1);

            assertThat(s.clients.status().nodes().get(node).state()).isEqualTo(ClusterStatus.NodeState.EXCLUDED);
        });
    }

    /** The window's input is in so many ledgers that the slow node cannot read it within a call's time. */
    @Test
    void aSlowNodeIsDroppedWhenOnlyReadsWaitForIt() {
        s.tuning = s.tuning.withSegmentBytes(1);
        s.run(() -> {
            for (int batch = 0; batch < 100; batch++) {
                s.submit(0, 5);
            }
            s.clients.publish(0);
            machine((s.clients.status().coordinator() + 1) % s.nodes).setSlowdown(SLOWDOWN);

            s.clients.readWhole(0);
        });
    }

    /** The first request after a quiet hour must not have to wait for it either. */
    @Test
    void aSlowNodeIsDroppedInOnePlanThoughNothingWaitsForIt() {
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            machine(4).setSlowdown(SLOWDOWN);
            s.world.sleep(120_000);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 1);
            assertThat(s.clients.status().nodes().get(4).slow()).isEqualTo(Bottleneck.PROCESSOR);
        });
    }

    /** Its delays stay within the margin for time slices, but every superstep goes at its pace. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogDoesNotWaitForANodeThatIsTenTimesSlower(boolean isCoordinator) {
        s.workload = new Sums(40, 60, 2, true);
        s.tuning = s.tuning.withCutEverySupersteps(1);
        s.run(() -> {
            int node = (s.clients.status().coordinator() + (isCoordinator ? 0 : 1)) % s.nodes;
            for (int window = 0; window < BACKLOG_WINDOWS; window++) {
                s.submit(window, 20);
                s.close(window);
            }
            machine(node).setSlowdown(10);
            s.clients.publish(BACKLOG_WINDOWS - 1);
            long epoch = s.clients.status().epoch();
            s.world.sleep(60_000);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            assertThat(s.clients.status().nodes().get(node).slow()).isEqualTo(Bottleneck.PROCESSOR);
            machine(node).setSlowdown(1);
            s.clients.awaitHealth();
            s.clients.verify(WINDOWS);
        });
    }

    @Test
    void noNodeIsDroppedWhenAllAreSlow() {
        assertPlanOutlasts(() -> {
            s.cluster.nodes().forEach(node -> machine(node).setSlowdown(100));
            publishWindows();
        });
    }

    @Test
    void aNodeIsKeptWhenOnlyItsShareOfTheJobIsHeavy() {
        assertPlanOutlasts(() -> {
            machine(4).setJobSlowdown(4 * SLOWDOWN);
            long start = s.world.millis();
            closeWindows();
            for (int window = 0; window < WINDOWS; window++) {
                awaitBesideLongSteps(window, machine(4));
            }
            // Without a drawn long step, those take just under the time for which the node is to be kept.
            for (int window = WINDOWS; window < 2 * WINDOWS; window++) {
                s.submit(window, 20);
                s.close(window);
                awaitBesideLongSteps(window, machine(4));
            }
            assertThat(s.world.millis() - start).isGreaterThan(30_000);
        });
    }

    @Test
    void aNodeIsKeptThroughOneStepOf40Seconds() {
        assertPlanOutlasts(() -> {
            s.submit(0, 20);
            machine(4).setComputeDelayMillis(40_000);
            s.world.after(1_000_000, () -> machine(4).setComputeDelayMillis(0));
            long start = s.world.millis();
            s.clients.publish(0);
            assertThat(s.world.millis() - start).isGreaterThan(40_000);
        });
    }

    private void assertPlanOutlasts(Runnable script) {
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            script.run();
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
        });
    }

    /** One step in 200 takes up to 40 s on the heavy machine, and no system can hurry that. All other time counts against the usual bound. */
    private void awaitBesideLongSteps(int window, Machine heavy) {
        long waitedMillis = 0;
        for (int node = 0; s.clients.reader().shown() < window; node = (node + 1) % s.nodes) {
            long start = s.world.millis();
            boolean excused = heavy.isInLongStep();
            s.world.sleep(100);
            var _ = s.clients.reader().latest(node);
            waitedMillis += excused && heavy.isInLongStep() ? 0 : s.world.millis() - start;
            assertThat(waitedMillis).as("the wait for window %d", window).isLessThan(60_000);
        }
    }

    private void closeWindows() {
        for (int window = 0; window < WINDOWS; window++) {
            s.submit(window, 20);
            s.close(window);
        }
    }

    private void publishWindows() {
        closeWindows();
        for (int window = 0; window < WINDOWS; window++) {
            s.clients.publish(window);
        }
    }

    private Machine machine(int node) {
        return s.cluster.site().topology().machine(node);
    }
}
