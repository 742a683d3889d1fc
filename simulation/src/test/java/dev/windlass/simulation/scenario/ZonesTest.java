package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node I is in zone I mod 3. */
class ZonesTest {
    private static final int ZONES = 3;

    private final Scenario s = new Scenario(1);

    enum Loss {
        KILLED,
        PAUSED,
        CUT_OFF
    }

    @ParameterizedTest
    @CsvSource({"KILLED, 0", "KILLED, 2", "PAUSED, 0", "PAUSED, 2", "CUT_OFF, 0", "CUT_OFF, 2"})
    void windowsGoOnWithoutAZoneAndNoPartitionLosesItsStandbyWithItsOwner(Loss loss, int zone) {
        s.nodes = 9;
        s.partitions = 36;
        s.runFromTheStart(() -> {
            giveZones();
            s.submit(0, 200);
            s.clients.publish(0);
            List<Integer> lost = zoneOf(zone);

            Runnable cure = strike(loss, lost);
            s.clients.leaveOut(Set.copyOf(lost));
            s.submit(1, 200);
            s.clients.publish(1);

            // Each of the zone's twelve partitions had its standby elsewhere, and those were spread evenly.
            assertThat(s.clients.status().nodes())
                    .filteredOn(node -> !lost.contains(node.id()))
                    .allMatch(node -> node.partitions() == 6);
            cure.run();
            s.clients.awaitHealth();
            awaitStandbysApart();
            s.clients.verify(2);
        });
    }

    @ParameterizedTest
    @CsvSource({"6, 48, 0", "30, 90, 5"})
    void aZoneThatSoonReturnsCostsHardlyAnyNewCopies(int nodes, int partitions, int mostNewCopies) {
        s.nodes = nodes;
        s.partitions = partitions;
        // An owner keeps no files of a short journal.
        s.tuning = s.tuning.withSegmentBytes(256);
        s.workload = new Components(ComponentsJob.CONTRACTION, 20 * partitions);
        s.runFromTheStart(() -> {
            giveZones();
            s.submit(0, 10 * partitions);
            s.clients.publish(0);
            s.world.sleep(10_000);
            int before = copiesEverHeld();

            s.clients.leaveOut(Set.copyOf(zoneOf(2)));
            Runnable cure = strike(Loss.KILLED, zoneOf(2));
            s.submit(1, 200);
            s.clients.publish(1);
            s.world.sleep(5_000);
            cure.run();
            s.clients.awaitHealth();
            s.world.sleep(15_000);

            assertThat(copiesEverHeld() - before).isBetween(0, mostNewCopies);
            assertThat(s.clients.status().nodes()).allMatch(node -> node.partitions() == partitions / nodes);
            s.clients.verify(2);
        });
    }

    @Test
    void aZoneThatFallsSilentWithTheCoordinatorIsNotWaitedForASecondTime() {
        s.nodes = 9;
        s.runFromTheStart(() -> {
            giveZones();
            ClusterStatus before = s.clients.status();
            List<Integer> lost = zoneOf(before.coordinator());
            s.clients.leaveOut(Set.copyOf(lost));

            strike(Loss.PAUSED, lost);
            s.await(
                    "elect a coordinator",
                    () -> !s.world.runLog().linesWith("for term 2").isEmpty());
            s.world.sleep(1_000);

            assertThat(s.clients.status().epoch()).isGreaterThan(before.epoch());
        });
    }

    @Test
    void aCutBetweenTwoZonesThatTheCoordinatorBothReachesCostsOneOfThemAtOnce() {
        s.nodes = 18;
        s.partitions = 36;
        s.runFromTheStart(() -> {
            giveZones();
            s.submit(0, 200);
            ClusterStatus before = s.clients.status();
            List<Integer> one = zoneOf(before.coordinator() + 1);
            List<Integer> other = zoneOf(before.coordinator() + 2);

            s.cluster.site().topology().cut(one, other);
            s.cluster.site().topology().cut(other, one);
            s.close(0);
            s.world.sleep(10_000);
            assertThat(s.clients.status().published()).isZero();
            s.world.sleep(20_000);
            assertThat(s.clients.status().epoch()).isEqualTo(before.epoch() + 1);

            s.cluster.site().topology().mend(one, other);
            s.cluster.site().topology().mend(other, one);
            s.clients.awaitHealth();
            s.clients.verify(1);
        });
    }

    @Test
    void theBudgetOfMemoryCountsTheLossOfAZone() {
        s.nodes = 18;
        s.partitions = 144;
        // Every partition gets some accounts, so that all take about the same memory.
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.run(() -> {
            s.submit(0, 2_000);
            s.clients.publish(0);
            s.world.sleep(3_000);
            long forTwoNodes = neededBytes();

            giveZones();

            // Eight partitions and one of two lost nodes', against eight and four of a lost zone's.
            assertThat((double) neededBytes() / forTwoNodes).isBetween(1.2, 1.5);
        });
    }

    @Test
    void theStatusWarnsOfAZoneWithMostVoters() {
        s.nodes = 6;
        s.run(() -> {
            assertThat(s.clients.status().reserves().zoneWarnings()).isEmpty();

            s.cluster.site().setZones(2, 0);
            s.world.sleep(1_000);

            assertThat(s.clients.status().reserves().zoneWarnings())
                    .anyMatch(warning -> warning.startsWith("Zone zone-0 holds 3 of the 5 voters"))
                    .anyMatch(warning -> warning.contains("fewer than three zones"));
        });
    }

    private int copiesEverHeld() {
        return s.cluster.nodes().stream()
                .mapToInt(
                        node -> s.cluster.site().disk(node).partitionsEverHeld().size())
                .sum();
    }

    private List<Integer> zoneOf(int member) {
        return s.cluster.nodes().stream()
                .filter(node -> node % ZONES == member % ZONES)
                .toList();
    }

    /** The simulated store moves no copies, so a test that loses a zone calls this before any ledger is made. */
    private void giveZones() {
        s.cluster.site().setZones(ZONES, 0);
        s.world.sleep(1_000);
        awaitStandbysApart();
    }

    private void awaitStandbysApart() {
        s.await("have every standby in another zone than its owner", () -> {
            ClusterStatus status = s.clients.status();
            return status.fullyReplicated()
                    && status.reserves().partitionsWithoutStandby() == 0
                    && status.reserves().zoneWarnings().isEmpty();
        });
    }

    private long neededBytes() {
        return s.clients.status().reserves().rooms().stream()
                .filter(room -> room.resource() == Resource.MEMORY)
                .findFirst()
                .orElseThrow()
                .neededBytes();
    }

    /** Returns what ends the loss. */
    private Runnable strike(Loss loss, List<Integer> lost) {
        List<Integer> rest =
                s.cluster.nodes().stream().filter(node -> !lost.contains(node)).toList();
        return switch (loss) {
            case KILLED -> {
                lost.forEach(s.cluster::crash);
                yield () -> lost.forEach(s.cluster::start);
            }
            case PAUSED -> {
                lost.forEach(node -> s.cluster.process(node).pause());
                yield () -> lost.forEach(node -> s.cluster.process(node).resume());
            }
            case CUT_OFF -> {
                s.cluster.site().topology().cut(lost, rest);
                s.cluster.site().topology().cut(rest, lost);
                yield () -> {
                    s.cluster.site().topology().mend(lost, rest);
                    s.cluster.site().topology().mend(rest, lost);
                };
            }
        };
    }
}
