package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A start of all nodes in a nearly full cluster does not make more work for itself. */
class StartOfAllTest {
    private static final int NODES = 9;
    private static final int FIRST = 1;
    private static final int LAST = NODES - 1;
    private static final int WINDOWS = 40;
    private static final int SETTLE_MILLIS = 5_000;
    private static final int LOOK_MILLIS = 100;

    /** A machine that restores has no processor time left for anything else. */
    private static final int BUSY_SLOWDOWN = 30;

    private final Scenario s = new Scenario(1);
    private final List<ClusterStatus> seen = new ArrayList<>();

    @Test
    void nodesThatAreTheLastToRestoreKeepTheirPartitions() {
        run(() -> {
            long epoch = s.clients.status().epoch();
            startAll();

            assertThat(seen.getLast().epoch()).isEqualTo(epoch + 1);
            assertThat(seen)
                    .filteredOn(status -> status.nodes().stream().anyMatch(StartOfAllTest::isRestoring))
                    .isNotEmpty()
                    .as("no restoring node is called slow")
                    .noneMatch(status -> String.valueOf(status.blockedBy()).contains("far slower"));
        });
    }

    /** The node takes so long that it is no longer excused, but the status has nothing better to say than that it restores. */
    @Test
    void aRestoringNodeIsNotCalledSlowBeforeItIsFoundSo() {
        run(() -> {
            s.submit(WINDOWS, 50);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).kill());
            setRestoring(LAST, true);
            s.cluster.nodes().forEach(s.cluster::start);
            s.world.start(() -> s.close(WINDOWS));
            s.await("publish the window", () -> {
                seen.add(s.clients.status());
                return Long.valueOf(WINDOWS).equals(seen.getLast().published());
            });
            setRestoring(LAST, false);

            assertThat(seen)
                    .filteredOn(status -> status.nodes().stream().allMatch(node -> node.slow() == null))
                    .extracting(ClusterStatus::blockedBy)
                    .anyMatch(blocker -> blocker.startsWith("Node " + LAST + " is restoring"))
                    .noneMatch(blocker -> blocker.contains("far slower"));
        });
    }

    @Test
    void theDisksLookNoFullerWhileTheirCopiesAreUnread() {
        run(() -> {
            fillDisksTo(0.7);
            double before = diskShare(s.clients.status());
            startAll();

            assertThat(seen).allSatisfy(status -> {
                assertThat(status.reserves().shortage()).isNull();
                assertThat(diskShare(status)).isLessThan(1.1 * before);
            });
        });
    }

    @Test
    void standbysLeaveADiskThatHasNoRoomForThem() {
        run(() -> {
            loseCopiesOfLastNode();
            s.cluster.site().setDiskBytes(LAST, usedDiskBytes(LAST) * 21 / 20);
            s.world.sleep(SETTLE_MILLIS);

            s.await("give every partition a standby", () -> withoutStandby() == 0);
        });
    }

    /** The first node's partitions and standbys need new places, and the last is slow to take its own back. */
    @Test
    void newStandbysAreMadeWhileHandoversAreUnderWay() {
        run(() -> {
            s.cluster.crash(FIRST);
            s.world.sleep(50_000);
            loseCopiesOfLastNode();
            s.cluster.site().topology().machine(LAST).setComputeDelayMillis(600_000);
            s.world.sleep(70_000);

            assertThat(withoutStandby()).isLessThanOrEqualTo(3 * s.partitions / NODES);
            s.cluster.start(FIRST);
            s.cluster.site().topology().machine(LAST).setComputeDelayMillis(0);
            s.crash(s.cluster.process(LAST), 1_000);
        });
    }

    private void loseCopiesOfLastNode() {
        s.crash(s.cluster.process(LAST), 3_000);
        s.cluster.site().disk(LAST).harm(SimDisk.Harm.MISSING, 1, s.world.random());
    }

    private void run(Runnable script) {
        s.nodes = NODES;
        s.partitions = 4 * NODES;
        s.keptWindows = 3;
        s.workload = new Sums(40_000, 1, 1, false);
        s.tuning = s.tuning.withSegmentBytes(2 << 10).withStandbys(Tuning.Standbys.ON_DISK);
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                s.submit(window, 500);
                s.clients.publish(window);
            }
            s.world.sleep(SETTLE_MILLIS);
            assertThat(withoutStandby()).isZero();
            script.run();
            s.clients.verify(1);
        });
    }

    /** Two nodes take four times as long as the others. Whichever is restoring looks slow, and a window waits throughout. */
    private void startAll() {
        long epoch = s.clients.status().epoch();
        s.submit(WINDOWS, 50);
        s.cluster.nodes().forEach(node -> s.cluster.process(node).kill());
        s.cluster.nodes().forEach(node -> setRestoring(node, true));
        s.cluster.nodes().forEach(s.cluster::start);
        s.world.start(() -> s.close(WINDOWS));
        s.clients.expect("publish the window", () -> {
            do {
                s.world.sleep(LOOK_MILLIS);
                seen.add(s.clients.status());
                boolean planned = seen.getLast().epoch() > epoch;
                seen.getLast().nodes().forEach(node -> setRestoring(node.id(), !planned || isRestoring(node)));
            } while (!Long.valueOf(WINDOWS).equals(seen.getLast().published()));
        });
        s.cluster.nodes().forEach(node -> setRestoring(node, false));
    }

    private static boolean isRestoring(ClusterStatus.NodeStatus node) {
        return node.partitions() > 0 && node.state() != ClusterStatus.NodeState.UP;
    }

    private void setRestoring(int node, boolean restoring) {
        Machine machine = s.cluster.site().topology().machine(node);
        machine.setSlowdown(restoring ? BUSY_SLOWDOWN : 1);
        machine.setComputeDelayMillis(!restoring ? 0 : node >= NODES - 2 ? 8_000 : 2_000);
    }

    private void fillDisksTo(double share) {
        s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, (long) (usedDiskBytes(node) / share)));
        s.world.sleep(SETTLE_MILLIS);
    }

    private long usedDiskBytes(int node) {
        return s.cluster.site().ledgers().bytesOn(node)
                + s.cluster.site().disk(node).bytes();
    }

    private int withoutStandby() {
        return s.clients.status().reserves().partitionsWithoutStandby();
    }

    private static double diskShare(ClusterStatus status) {
        return status.reserves().rooms().stream()
                .filter(room -> room.resource() == Resource.DISK)
                .mapToDouble(Room::share)
                .sum();
    }
}
