package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.workload.Relay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Local files that come to harm under a running node cost a moment, and change no answer. */
class DamagedCopiesTest {
    private static final int WINDOWS = 40;
    private static final int PARTITIONS_PER_NODE = 8;
    private static final int SETTLE_MILLIS = 5_000;
    private static final int MAX_READ_MILLIS = 1_000;
    private static final int ARCHIVE_READS = 20;

    private final Scenario s = new Scenario(1);
    private Tuning.Standbys standbys = Tuning.Standbys.IN_MEMORY;

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED", "ZEROED", "TORN"})
    void readsAreExactAndPromptThroughHarmToAllFilesOfANode(SimDisk.Harm harm) {
        run(() -> {
            assertThat(s.clients.reader().results(0, 1)).isTrue();
            long epoch = s.clients.status().epoch();
            harm(harm);

            for (int window = 1; window < WINDOWS; window++) {
                long start = s.world.millis();
                assertThat(s.clients.reader().results(0, window)).isTrue();
                assertThat(s.world.millis() - start).isLessThan(MAX_READ_MILLIS);
            }
            assertThat(s.clients.status().epoch()).isGreaterThan(epoch);
        });
    }

    @Test
    void aNodeWithoutStandbysRestoresItsPartitionsItself() {
        s.nodes = 1;
        run(() -> harm(SimDisk.Harm.ZEROED));
    }

    @Test
    void damageThatALoopMeetsIsNotBlamedOnTheJobAndCostsOnlyTheRunningPass() {
        long[] recordsRun = {0};
        s.tuning = s.tuning.withPassRecordsPerNode(1);
        run(() -> {
            s.submit(WINDOWS, 500);
            s.world.sleep(SETTLE_MILLIS);
            long epoch = s.clients.status().epoch();
            harm(SimDisk.Harm.ZEROED);
            s.probe.superstep = (_, step) -> {
                var deposits = step.archiveBefore(Relay.DEPOSITS);
                deposits.read(0, Math.min(ARCHIVE_READS, deposits.size()));
                if (step.number() == 0) {
                    recordsRun[0] += step.input().stream().mapToLong(Rows::size).sum();
                }
            };
            s.submit(WINDOWS, 10);
            s.close(WINDOWS);

            s.await("publish the window", () -> {
                assertThat(s.clients.status().jobFailure()).isEmpty();
                return s.clients.status().published() == WINDOWS;
            });
            assertThat(s.clients.status().epoch()).isGreaterThan(epoch);
            assertThat(recordsRun[0]).isLessThan(500);
        });
    }

    /** Without standbys the partitions have nowhere to go, and are restored again and again where they are. */
    @ParameterizedTest
    @EnumSource(names = {"IN_MEMORY", "NONE"})
    void aDiskThatDamagesEverythingCostsFewPlans(Tuning.Standbys standbys) {
        this.standbys = standbys;
        run(() -> {
            long epoch = s.clients.status().epoch();
            long end = s.world.millis() + 60_000;
            s.world.start(() -> {
                while (s.world.millis() < end) {
                    harm(SimDisk.Harm.ZEROED);
                    s.world.sleep(20);
                }
            });
            while (s.world.millis() < end) {
                var _ = s.clients.reader().results(0, 1);
                s.world.sleep(250);
            }
            assertThat(s.clients.status().epoch() - epoch).isLessThan(20);
        });
    }

    private void run(Runnable script) {
        s.partitions = PARTITIONS_PER_NODE * s.nodes;
        s.workload = new Relay(400, 1);
        s.tuning = s.tuning.withSegmentBytes(2 << 10).withStandbys(standbys);
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                s.submit(window, 200);
                s.clients.publish(window);
            }
            s.world.sleep(SETTLE_MILLIS);
            script.run();
            s.clients.verify(WINDOWS);
        });
    }

    private void harm(SimDisk.Harm harm) {
        s.cluster.site().disk(s.nodes - 1).harm(harm, 1, s.world.random());
    }
}
