package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.simulation.workload.Components;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes publish a window each second, and the hosts of some take 40% of their time. That is too little for the quarantine. */
class SetAsideTest {
    private static final List<Integer> LAST_FOUR = List.of(8, 9, 10, 11);

    private final Scenario s = new Scenario(1);
    private final Tenants tenants = new Tenants(s);
    private final List<Long> lagMillis = new ArrayList<>();
    private int records = 20;

    SetAsideTest() {
        s.nodes = 12;
        s.partitions = 48;
        s.workload = new Components(ComponentsJob.CONTRACTION, Integer.MAX_VALUE);
    }

    @Test
    void aThirdOfTheNodesLeaveTheBarriersAndReturnOnceTheyAreWell() {
        s.run(() -> {
            s.clients.leaveOut(Set.copyOf(LAST_FOUR));
            startWindows();
            LAST_FOUR.forEach(node -> tenants.take(node, 40));
            s.world.sleep(5_000);
            long before = medianLag();
            s.world.sleep(20_000);
            assertThat(ownersOfNothing()).isEqualTo(LAST_FOUR);

            long epoch = s.clients.status().epoch();
            long stored = s.cluster.site().ledgers().bytesOn(8);
            lagMillis.clear();
            s.world.sleep(90_000);
            System.out.printf("A window took %d ms, and then %d ms%n", before, medianLag());
            assertThat(medianLag()).isLessThan(before / 2);
            assertThat(s.cluster.site().ledgers().bytesOn(8)).isLessThanOrEqualTo(stored);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            assertThat(s.clients.status().fullyReplicated()).isTrue();

            tenants.leaveAll();
            s.world.sleep(210_000);
            assertThat(s.clients.status().nodes()).allMatch(node -> node.partitions() == 4);
        });
    }

    @Test
    void aCoordinatorMakesWayAndItsSuccessorKeepsItAside() {
        s.run(() -> {
            startWindows();
            int first = s.clients.status().coordinator();
            tenants.take(first, 40);
            s.world.sleep(30_000);

            assertThat(s.clients.status().coordinator()).isNotEqualTo(first);
            assertThat(ownersOfNothing()).containsExactly(first);
            assertThat(s.world.runLog().linesWith("are set aside")).hasSize(1);
            assertThat(s.world.runLog().linesWith("is the coordinator for term"))
                    .hasSize(2);
        });
    }

    @Test
    void theOfficeDoesNotKeepGoingRoundIfItMakesEachHolderLate() {
        s.run(() -> {
            startWindows();
            for (int second = 0; second < 60; second++) {
                Integer holder = s.clients.status().coordinator();
                s.cluster.nodes().forEach(node -> tenants.take(node, node.equals(holder) ? 30 : 0));
                s.world.sleep(1_000);
            }

            assertThat(s.world.runLog().linesWith("is the coordinator for term"))
                    .hasSizeBetween(2, 3);
        });
    }

    @Test
    void noneIsSetAsideIfMostAreAsSlow() {
        s.run(() -> {
            startWindows();
            IntStream.range(5, 12).forEach(node -> tenants.take(node, 30));
            s.world.sleep(90_000);

            assertThat(s.world.runLog().linesWith("are set aside")).isEmpty();
        });
    }

    @Test
    void neverMoreThanAThirdAre() {
        s.run(() -> {
            startWindows();
            LAST_FOUR.forEach(node -> tenants.take(node, 40));
            tenants.take(7, 40);
            s.world.sleep(60_000);

            assertThat(ownersOfNothing()).hasSize(4).isSubsetOf(7, 8, 9, 10, 11);
        });
    }

    @Test
    void windowsGoOnWithoutAZoneAndAZoneOfSlowNodesStillGetsCopies() {
        List<Integer> slowZone = List.of(2, 5, 8, 11);
        List<Integer> lostZone = List.of(1, 4, 7, 10);
        s.runFromTheStart(() -> {
            s.cluster.site().setZones(3, 0);
            s.clients.awaitHealth();
            startWindows();
            slowZone.forEach(node -> tenants.take(node, 40));
            s.world.sleep(40_000);
            assertThat(ownersOfNothing()).isEqualTo(slowZone);
            assertThat(s.clients.status().reserves().zoneWarnings()).isEmpty();
            assertThat(s.clients.status().reserves().partitionsWithoutStandby()).isZero();
            long stored = bytesOn(slowZone);
            s.world.sleep(10_000);
            assertThat(bytesOn(slowZone)).isGreaterThan(stored);

            // The simulated voters take any pause of a bare majority for an outage.
            tenants.leaveAll();
            s.clients.leaveOut(Set.copyOf(lostZone));
            lostZone.forEach(s.cluster::crash);
            lagMillis.clear();
            s.world.sleep(15_000);

            assertThat(lagMillis).hasSizeGreaterThan(7);
        });
    }

    @Test
    void theyTakeTheirPartitionsBackBeforeTheOthersRunShortOfMemory() {
        s.runFromTheStart(() -> {
            s.cluster.nodes().forEach(s.cluster::crash);
            s.cluster.setPageBytes(400_000);
            s.cluster.nodes().forEach(s.cluster::start);
            s.clients.awaitHealth();
            startWindows();
            LAST_FOUR.forEach(node -> tenants.take(node, 40));
            s.await("set them aside", () -> ownersOfNothing().equals(LAST_FOUR));

            records = 300;
            for (int second = 0; !ownersOfNothing().isEmpty(); second++) {
                assertThat(second).isLessThan(300);
                assertThat(s.clients.status().reserves().rooms())
                        .noneMatch(room -> room.resource() == Resource.MEMORY && room.deservesWarning());
                s.world.sleep(1_000);
            }
        });
    }

    private void startWindows() {
        s.world.start(() -> {
            for (int window = 0; ; window++) {
                long start = s.world.millis();
                s.submit(window, records);
                s.clients.publish(window);
                lagMillis.add(s.world.millis() - start);
                s.world.sleep(Math.max(0, start + s.windowMillis - s.world.millis()));
            }
        });
        s.world.sleep(5_000);
        lagMillis.clear();
    }

    private long medianLag() {
        return lagMillis.stream().sorted().toList().get(lagMillis.size() / 2);
    }

    private long bytesOn(List<Integer> nodes) {
        return nodes.stream().mapToLong(s.cluster.site().ledgers()::bytesOn).sum();
    }

    private List<Integer> ownersOfNothing() {
        return s.clients.status().nodes().stream()
                .filter(node -> node.partitions() == 0)
                .map(NodeStatus::id)
                .toList();
    }
}
