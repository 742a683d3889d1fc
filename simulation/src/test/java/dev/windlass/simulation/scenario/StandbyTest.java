package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failures and planned moves reopen state that a node already has, and no copy is believed unchecked. */
class StandbyTest {
    private static final int SETTLE_MILLIS = 5_000;
    private static final int DOWN_MILLIS = 8_000;
    private static final int MAX_READ_MILLIS = 250;

    private long nextWindow;

    /** A kept window adds its marks and its checksums to an image, and none of its rows. */
    @Test
    void whatAFailoverReadsHardlyGrowsWithTheKeptWindows() {
        long replayed = growthOfWhatAFailoverReads(Tuning.Standbys.NONE);

        assertThat(growthOfWhatAFailoverReads(Tuning.Standbys.ON_DISK)).isLessThan(replayed / 10);
        assertThat(growthOfWhatAFailoverReads(Tuning.Standbys.IN_MEMORY)).isLessThan(replayed / 50);
    }

    private long growthOfWhatAFailoverReads(Tuning.Standbys standbys) {
        return bytesReadByAFailover(standbys, 200) - bytesReadByAFailover(standbys, 20);
    }

    /** Counts what is read from local files too. Input is kept briefly, so that only state is compared. */
    private long bytesReadByAFailover(Tuning.Standbys standbys, int windows) {
        Scenario s = scenario(standbys);
        s.workload = new Sums(2_000, 3, 4, false);
        s.keyRetention = Duration.ofSeconds(1);
        long[] bytes = {0};
        s.run(() -> {
            publish(s, windows);
            int victim = worker(s);
            bytes[0] = -bytesRead(s);
            s.cluster.process(victim).kill();
            s.await(
                    "take the partitions over",
                    () -> partitionsOf(s, victim) == 0 && s.clients.status().ready());
            s.await("read", () -> s.clients.reader().results((victim + 1) % s.nodes, nextWindow - 1));
            bytes[0] += bytesRead(s);
            s.clients.verify(3);
        });
        return bytes[0];
    }

    @Test
    void aRestartOfAllNodesReadsTheStateFromTheirDisks() {
        Scenario s = scenario(Tuning.Standbys.IN_MEMORY);
        s.keyRetention = Duration.ofSeconds(1);
        s.run(() -> {
            publish(s, 200);
            long before = s.cluster.site().ledgers().bytesRead();
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            // The standbys read as much again, but only after this.
            s.await("restore every partition", () -> s.clients.status().fullyReplicated());

            assertThat(s.cluster.site().ledgers().bytesRead() - before)
                    .isLessThan(s.cluster.site().ledgers().bytes() / 5);
            s.clients.verify(200);
        });
    }

    @ParameterizedTest
    @EnumSource
    void harmToEveryLocalFileChangesNoResult(SimDisk.Harm harm) {
        for (double chance : List.of(0.3, 1.0)) {
            Scenario s = scenario(Tuning.Standbys.ON_DISK);
            s.run(() -> {
                publish(s, 30);
                s.cluster.nodes().forEach(node -> s.cluster.site().disk(node).remember());
                publish(s, 30);
                for (int node : s.cluster.nodes()) {
                    s.crash(s.cluster.process(node), 100);
                    s.cluster.site().disk(node).harm(harm, chance, s.world.random());
                }
                s.clients.awaitHealth();
                publish(s, 5);
                s.clients.verify(65);
            });
        }
    }

    /** Old values are not read when state is reopened, so the harm shows only when somebody asks for an old window. */
    @Test
    void aDamagedPageOfHistoryIsNeverServedAndItsPartitionIsRestoredAgain() {
        Scenario s = scenario(Tuning.Standbys.ON_DISK);
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            publish(s, 100);
            for (int node : s.cluster.nodes()) {
                s.crash(s.cluster.process(node), 100);
                s.cluster.site().disk(node).zero("part-");
            }
            s.clients.awaitHealth();
            long epoch = s.clients.status().epoch();

            s.clients.verify(100);
            assertThat(s.clients.status().epoch()).isGreaterThan(epoch);
        });
    }

    @ParameterizedTest
    @EnumSource
    void readsGoOnWhileAReturningNodeTakesItsPartitionsBack(Tuning.Standbys standbys) {
        Scenario s = scenario(standbys);
        s.run(() -> {
            publish(s, 100);
            int victim = worker(s);
            s.crash(s.cluster.process(victim), DOWN_MILLIS);
            s.world.sleep(DOWN_MILLIS - 1_000);
            readUntil(s, (victim + 1) % s.nodes, () -> partitionsOf(s, victim) == s.partitions / s.nodes);
            s.clients.verify(3);
        });
    }

    @Test
    void readsGoOnWhileANodeRetires() {
        Scenario s = scenario(Tuning.Standbys.ON_DISK);
        s.nodes = 6;
        s.run(() -> {
            publish(s, 100);
            s.cluster.site().setLineup(new Lineup(6, Set.of(5), Set.of(), true), 0);
            readUntil(s, 0, () -> partitionsOf(s, 5) == 0);
            s.clients.verify(3);
        });
    }

    @Test
    void readsGoOnWhileANodeRestartsInItsTurn() {
        Scenario s = scenario(Tuning.Standbys.ON_DISK);
        s.run(() -> {
            publish(s, 100);
            int node = worker(s);
            NodeProcess first = s.cluster.process(node);
            CompletableFuture<Void> handedOver = new CompletableFuture<>();
            first.start(() -> {
                s.cluster.engine(node).handOver(Duration.ofMinutes(1));
                handedOver.complete(null);
            });
            readUntil(s, (node + 1) % s.nodes, handedOver::isDone);
            assertThat(partitionsOf(s, node)).isZero();
            s.crash(first, 1_000);
            readUntil(s, (node + 1) % s.nodes, () -> partitionsOf(s, node) == s.partitions / s.nodes);
            s.clients.verify(3);
        });
    }

    private void readUntil(Scenario s, int node, BooleanSupplier moved) {
        s.clients.expect("move the partitions", () -> {
            for (int readsAfterwards = 100; readsAfterwards > 0; readsAfterwards -= moved.getAsBoolean() ? 1 : 0) {
                long start = s.world.millis();
                assertThat(s.clients.reader().results(node, nextWindow - 1)).isTrue();
                assertThat(s.world.millis() - start).isLessThan(MAX_READ_MILLIS);
            }
        });
    }

    private Scenario scenario(Tuning.Standbys standbys) {
        nextWindow = 0;
        Scenario s = new Scenario(1);
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.tuning = s.tuning.withSegmentBytes(2 << 10).withStandbys(standbys);
        return s;
    }

    private void publish(Scenario s, int windows) {
        for (long end = nextWindow + windows; nextWindow < end; nextWindow++) {
            s.submit(nextWindow, 50);
            s.clients.publish(nextWindow);
        }
        s.world.sleep(SETTLE_MILLIS);
    }

    private static int worker(Scenario s) {
        return (s.clients.status().coordinator() + 1) % s.nodes;
    }

    private static int partitionsOf(Scenario s, int node) {
        return s.clients.status().nodes().stream()
                .filter(status -> status.id() == node)
                .mapToInt(ClusterStatus.NodeStatus::partitions)
                .sum();
    }

    private static long bytesRead(Scenario s) {
        return s.cluster.site().ledgers().bytesRead() + diskBytesRead(s);
    }

    private static long diskBytesRead(Scenario s) {
        return s.cluster.nodes().stream()
                .mapToLong(node -> s.cluster.site().disk(node).bytesRead())
                .sum();
    }
}
