package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.platform.Zones;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Slowness;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty nodes on five machines. Node I is on machine I mod 5. */
class SharedMachinesTest {
    private static final int MACHINES = 5;
    private static final List<Integer> LAST_MACHINE = List.of(4, 9, 14, 19);

    private static final int STEP_MILLIS = 1_000;

    private final Scenario s = new Scenario(1);

    @BeforeEach
    void size() {
        s.nodes = 20;
        s.partitions = 60;
    }

    @Test
    void theNodesOfASlowMachineLeaveInOnePlanAndReturnInOne() {
        s.runFromTheStart(() -> {
            long epoch = shareMachines().epoch();

            List<Runnable> cures = new ArrayList<>();
            for (int node : LAST_MACHINE) {
                cures.add(slowDown(node));
                s.world.sleep(1_000);
            }
            s.world.sleep(15_000);
            assertThat(slowNodes()).isEqualTo(LAST_MACHINE);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 1);

            for (Runnable cure : cures) {
                cure.run();
                s.world.sleep(2_000);
            }
            s.clients.awaitHealth();
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 2);
        });
    }

    @Test
    void oneSlowNodeTakesNoOtherOfItsMachineWithIt() {
        s.runFromTheStart(() -> {
            shareMachines();

            slowDown(9);
            s.world.sleep(15_000);

            assertThat(slowNodes()).containsExactly(9);
        });
    }

    @Test
    void noPartitionLosesItsStandbyWithItsOwnersMachine() {
        // With fewer, an even spread alone would never reach the next node of the same machine.
        s.partitions = 120;
        s.runFromTheStart(() -> {
            shareMachines();
            s.submit(0, 500);
            s.clients.publish(0);
            s.world.sleep(3_000);
            int restored =
                    s.world.runLog().linesWith("is restored: from memory").size();

            LAST_MACHINE.forEach(node -> s.cluster.process(node).kill());
            s.submit(1, 10);
            s.clients.publish(1);

            assertThat(s.world.runLog().linesWith("is restored: from memory"))
                    .hasSize(restored + s.partitions / MACHINES);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNodesOfAMachineThatFailsLeaveInOnePlanAndReturnInOne(boolean losesPower) {
        s.runFromTheStart(() -> {
            long epoch = shareMachines().epoch();

            LAST_MACHINE.forEach(node -> s.cluster.process(node).pause());
            for (int node : LAST_MACHINE) {
                if (losesPower) {
                    s.cluster.process(node).kill();
                } else {
                    s.cluster.crash(node);
                }
                s.world.sleep(60);
            }
            s.world.sleep(5_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 1);

            for (int node : LAST_MACHINE) {
                s.cluster.start(node);
                s.world.sleep(2_000);
            }
            s.clients.awaitHealth();
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 2);
        });
    }

    @Test
    void oneNodesCrashIsMendedAtOnceThoughItSharesItsMachine() {
        s.runFromTheStart(() -> {
            long epoch = shareMachines().epoch();

            s.cluster.crash(9);
            s.world.sleep(100);

            assertThat(s.world.runLog().linesWith("Epoch " + (epoch + 1) + ": 19 of"))
                    .hasSize(1);
        });
    }

    @Test
    void aSomewhatSlowMachineHasFewerPartitionsUntilItIsFastAgain() {
        keepBusy(() -> {
            LAST_MACHINE.forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(STEP_MILLIS * 9 / 4));
            s.world.sleep(110_000);
            assertThat(partitionsOfLastMachine()).containsOnly(2);
            assertThat(slowNodes()).isEmpty();

            LAST_MACHINE.forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(STEP_MILLIS));
            s.world.sleep(180_000);
            assertThat(partitionsOfLastMachine()).containsOnly(3);
        });
    }

    @Test
    void aMachineThatStaysSomewhatSlowHasFewerPartitionsUntilItsTrial() {
        keepBusy(() -> {
            LAST_MACHINE.forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(STEP_MILLIS * 9 / 4));
            s.world.sleep(110_000 + 180_000);

            assertThat(partitionsOfLastMachine()).isSubsetOf(1, 2);
            assertThat(s.world.runLog().linesWith("get their full share")).isEmpty();
        });
    }

    @Test
    void whileLoopsAreBusyNewProcessesWarmUpOnOnePartitionEach() {
        keepBusy(STEP_MILLIS / 10, () -> {
            s.world.sleep(35_000);
            LAST_MACHINE.forEach(s.cluster::crash);
            s.world.sleep(2_000);
            long epoch = s.clients.status().epoch();

            LAST_MACHINE.forEach(s.cluster::start);
            s.await("give them partitions", () -> !partitionsOfLastMachine().contains(0));

            assertThat(partitionsOfLastMachine()).containsOnly(1);
            s.clients.awaitHealth();
            assertThat(partitionsOfLastMachine()).containsOnly(3);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch + 2);
        });
    }

    @Test
    void aNewCoordinatorKnowsWhichMachineIsSomewhatSlow() {
        keepBusy(() -> {
            LAST_MACHINE.forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(STEP_MILLIS * 9 / 4));
            s.world.sleep(110_000);
            assertThat(partitionsOfLastMachine()).isSubsetOf(1, 2);

            int coordinator = s.clients.status().coordinator();
            s.cluster.crash(coordinator);
            s.world.sleep(2_000);
            s.cluster.start(coordinator);
            s.clients.awaitHealth();

            assertThat(partitionsOfLastMachine()).isSubsetOf(1, 2);
            assertThat(s.world.runLog().linesWith("and get fewer partitions")).hasSize(1);
        });
    }

    @Test
    void aNodeThatOnlyLooksSlowIsNotBlamedForAWindowThatAllAreWorkingOn() {
        s.runFromTheStart(() -> {
            shareMachines();
            s.submit(0, 500);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(STEP_MILLIS));
            slowDown(9);
            s.world.sleep(3_000);
            s.close(0);

            for (int look = 0; look < 4; look++) {
                assertThat(s.clients.status().blockedBy()).doesNotContain("far slower");
                s.world.sleep(100);
            }
        });
    }

    private void keepBusy(Runnable script) {
        keepBusy(STEP_MILLIS, script);
    }

    private void keepBusy(int stepMillis, Runnable script) {

        s.workload = new Sums(20_000, 1, 4, false);
        s.runFromTheStart(() -> {
            shareMachines();
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(stepMillis));
            s.world.start(() -> {
                for (int window = 0; ; window++) {
                    // One large batch would give one machine far more than its share of the rows.
                    int current = window;
                    IntStream.range(0, 100)
                            .mapToObj(_ -> s.world.fork(() -> s.submit(current, 4)))
                            .toList()
                            .forEach(CompletableFuture::join);
                    s.clients.publish(window);
                }
            });
            script.run();
        });
    }

    private List<Integer> partitionsOfLastMachine() {
        List<NodeStatus> nodes = s.clients.status().nodes();
        return LAST_MACHINE.stream().map(node -> nodes.get(node).partitions()).toList();
    }

    private ClusterStatus shareMachines() {
        Zones machines = new Zones(
                s.cluster.nodes().stream().collect(Collectors.toMap(node -> node, node -> "host-" + node % MACHINES)));
        s.cluster.site().setLineup(s.cluster.site().lineup().withMachines(machines), 0);
        s.clients.awaitHealth();
        s.clients.leaveOut(Set.copyOf(LAST_MACHINE));
        s.world.sleep(5_000);
        return s.clients.status();
    }

    private Runnable slowDown(int node) {
        return Slowness.SLOW_DISK.inflictOn(s.world, s.cluster.process(node).machine());
    }

    private List<Integer> slowNodes() {
        return s.clients.status().nodes().stream()
                .filter(node -> node.slow() != null)
                .map(NodeStatus::id)
                .toList();
    }
}
