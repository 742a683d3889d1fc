package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions change their owners while windows are published, and no lookup at a healthy node is refused or waits for that. */
class LookupsThroughPlansTest {
    private static final int ACCOUNTS = 400;
    private static final int ZONES = 3;

    private final Scenario s = new Scenario(Long.getLong("windlass.seed", 1));
    private final SmallLookups lookups = new SmallLookups(s, ACCOUNTS);
    private long nextWindow;
    private boolean done;

    /** Its machines fail some moments apart, so one plan follows another. {@code -Dwindlass.nodes} sets the size. */
    @ParameterizedTest
    @CsvSource({"0, true", "2, true", "0, false", "2, false"})
    void whenAZoneIsLostAndReturns(int zone, boolean isKilled) {
        s.nodes = Integer.getInteger("windlass.nodes", 18);
        s.partitions = 2 * s.nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.runFromTheStart(() -> {
            s.cluster.site().setZones(ZONES, 0);
            s.clients.awaitHealth();
            lookUpThrough(node -> node % ZONES == zone, () -> {
                for (int node = zone; node < s.nodes; node += ZONES) {
                    int victim = node;
                    s.world.after(s.world.random().nextInt(1_000_000), () -> strike(victim, isKilled));
                }
                s.world.sleep(6_000);
                s.clients.awaitHealth();
                s.world.sleep(2_000);
            });

            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(250);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20, 100, 400})
    void whenANodeFailsJustAfterItHasBeenHandedItsPartitions(int millisLater) {
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            int victim = (s.clients.status().coordinator() + 1) % s.nodes;
            lookUpThrough(node -> node == victim, () -> {
                strike(victim, /* isKilled= */ true);
                s.world.sleep(2_000);
                String handover = "Epoch " + (s.clients.status().epoch() + 1) + ":";
                s.clients.expect("hand the partitions back", () -> {
                    while (s.world.runLog().linesWith(handover).isEmpty()) {
                        s.world.sleep(2);
                    }
                });
                s.world.sleep(millisLater);
                strike(victim, /* isKilled= */ false);
                s.world.sleep(3_000);
            });

            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(50);
        });
    }

    private void strike(int victim, boolean isKilled) {
        if (isKilled) {
            s.cluster.crash(victim);
            s.world.after(4_000_000, () -> s.cluster.start(victim));
        } else {
            s.cluster.process(victim).pause();
            s.world.after(4_000_000, s.cluster.process(victim)::resume);
        }
    }

    private void lookUpThrough(IntPredicate isVictim, Runnable faults) {
        List<Integer> healthy =
                s.cluster.nodes().stream().filter(node -> !isVictim.test(node)).toList();
        s.submit(0, ACCOUNTS);
        s.clients.publish(nextWindow++);
        s.world.sleep(5_000);
        s.clients.leaveOut(s.cluster.nodes().stream().filter(isVictim::test).collect(Collectors.toSet()));
        CompletableFuture<Void> windows = s.world.fork(() -> {
            while (!done) {
                s.submit(nextWindow, 20);
                s.clients.publish(nextWindow++);
                s.world.sleep(200);
            }
        });
        s.world.start(() -> {
            while (!done) {
                lookups.startOn(s.world.pick(healthy));
                s.world.sleep(5);
            }
        });
        faults.run();
        done = true;
        s.await("publish the last window", windows::isDone);
    }
}
