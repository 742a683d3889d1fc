package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Tuning;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new coordinator keeps the plan, and the work under way, as long as every partition has its owner. */
class SuccessionTest {
    @Test
    void aVoterOfALargeClusterDiesAsCoordinatorAndReturnsWithinOnePlan() {
        Scenario s = new Scenario(1);
        s.nodes = Tuning.SPARE_VOTERS_FROM_NODES;
        s.partitions = s.nodes;
        s.run(() -> {
            ClusterStatus before = s.clients.status();
            s.submit(0, 20);

            s.cluster.crash(before.coordinator());
            s.clients.publish(0);
            s.cluster.start(before.coordinator());
            s.clients.awaitHealth();

            assertThat(s.clients.status().coordinator()).isNotEqualTo(before.coordinator());
            assertThat(s.clients.status().epoch()).isEqualTo(before.epoch());
            s.clients.verify(1);
        });
    }

    /** The coordinator's writes take longer than a lease, and the leader's own reads too little to pass for an outage. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aSlowStoreCostsTheCoordinatorNoOffice(int seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            int leader = s.cluster.site().metadataLeader();
            int coordinator = s.clients.status().coordinator();
            if (leader != coordinator) {
                s.cluster.process(leader).machine().setSendDelayMicros(700_000);
                for (long delayMillis : List.of(200, 1_600, 0)) {
                    s.cluster.process(coordinator).machine().setSendDelayMicros(1_000 * delayMillis);
                    s.world.sleep(3_000);
                }
            }

            assertThat(s.world.runLog().linesWith("is the coordinator for term"))
                    .hasSize(1);
        });
    }

    @Test
    void aLoopThatIsRunningGoesOnAndRepeatsNoSuperstep() {
        Scenario s = new Scenario(1);
        s.partitions = 1;
        s.workload = new Sums(40, 50, 2, true);
        List<Integer> steps = new ArrayList<>();
        s.run(() -> {
            int coordinator = relieveCoordinator(s);
            long epoch = s.clients.status().epoch();
            s.probe.superstep = (place, step) -> {
                if (place.stage() == Scenario.SUMS_LOOP) {
                    steps.add(step.number());
                    if (step.number() == 10) {
                        s.cluster.crash(coordinator);
                    }
                }
            };
            s.submit(0, 20);
            s.clients.verify(1);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            assertThat(steps).contains(10, 11).isSorted().doesNotHaveDuplicates();
        });
    }

    /** Among these moments are those at which the owners have run a pass that the control record does not hold yet. */
    @ParameterizedTest
    @ValueSource(strings = {"CONTROL_FRAME", "METADATA_WRITE"})
    void aCoordinatorThatDiesAtAnyStepOfAWindowsPassesChangesNoResult(Operation fatal) {
        int keptPlans = 0;
        for (int step = 0; step < 20; step++) {
            keptPlans += diesAt(fatal, fatal == Operation.CONTROL_FRAME ? 7 * step : step) ? 1 : 0;
        }

        assertThat(keptPlans).isGreaterThan(10);
    }

    private static boolean diesAt(Operation fatal, int step) {
        Scenario s = new Scenario(1);
        s.workload = new Relay(400, 1);
        s.tuning = s.tuning.withPassRecordsPerNode(1);
        boolean[] kept = {false};
        s.run(() -> {
            int coordinator = relieveCoordinator(s);
            long epoch = s.clients.status().epoch();
            int[] left = {step};
            s.meter().set((operation, process) -> {
                boolean strikes = operation == fatal && process.node() == coordinator && left[0]-- == 0;
                if (strikes) {
                    s.cluster.crash(coordinator);
                }
                return strikes;
            });
            for (int window = 0; window < 3; window++) {
                for (int batch = 0; batch < 6; batch++) {
                    s.submit(window, 10);
                }
                s.close(window);
            }
            s.clients.verify(3);
            kept[0] = s.clients.status().epoch() == epoch;
        });
        return kept[0];
    }

    /** Has the coordinator hand its partitions over, so that it is like one of a large cluster, and returns it. */
    static int relieveCoordinator(Scenario s) {
        int node = s.clients.status().coordinator();
        s.cluster.process(node).start(() -> s.cluster.engine(node).handOver(Duration.ofMinutes(1)));
        s.await(
                "hand the partitions over",
                () -> s.clients.status().nodes().get(node).partitions() == 0);
        s.clients.awaitHealth();
        return node;
    }
}
