package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.NodeProcess;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops that are cut between supersteps, with their undelivered messages. */
@Isolated("It measures the heap")
class LongLoopTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 100})
    void aLoopOf300SuperstepsResumesFromItsCutsWithANodeKilledEvery50(int gridFromNodes) {
        int cutEvery = 20;
        Scenario s = new Scenario(1);
        s.workload = new Sums(60, 300, 3, true);
        s.tuning = s.tuning.withCutEverySupersteps(cutEvery).withGridFromNodes(gridFromNodes);
        List<Integer> killedAt = new ArrayList<>();
        List<Integer> stepsOfOnePartition = new ArrayList<>();
        s.probe.superstep = (place, step) -> {
            if (place.stage() == Scenario.SUMS_LOOP && place.partition() == 0) {
                stepsOfOnePartition.add(step.number());
                if (step.number() == 50 * (killedAt.size() + 1)) {
                    killedAt.add(step.number());
                    s.crash(s.world.runningProcess(), 3_000);
                }
            }
        };

        s.run(() -> {
            s.submit(0, 50);
            s.close(0);
            s.clients.verify(1);
        });

        assertThat(killedAt).containsExactly(50, 100, 150, 200, 250, 300);
        assertThat(stepsOfOnePartition).containsOnlyOnce(0);
        // A kill and the node's return may each lose the supersteps since the last cut.
        assertThat(stepsOfOnePartition).hasSizeLessThan(301 + 2 * killedAt.size() * cutEvery);
    }

    /** A short pause only holds the cut up. After a long one, the node's partitions have moved. */
    @ParameterizedTest
    @ValueSource(ints = {500, 10_000})
    void withTheSmallestBuffersAHundredfoldFanOutSpillsAndSurvivesAPauseDuringACut(int pauseMillis) {
        int keys = 40_000;
        long plainBytesPerSuperstep = keys * 50L * 2 * Long.BYTES;
        Scenario s = new Scenario(1);
        s.workload = new Sums(keys, 3, 100, false);
        s.tuning = s.tuning.withBufferBytes(1).withCutEverySupersteps(1);
        CompletableFuture<NodeProcess> paused = new CompletableFuture<>();
        boolean[] fullFanOutSent = {false};
        s.probe.superstep =
                (place, step) -> fullFanOutSent[0] |= place.stage() == Scenario.SUMS_LOOP && step.number() == 1;

        s.run(() -> {
            s.submit(0, 5_000);
            long heapBefore = heapOutsideLedgers(s);
            s.meter().set((operation, process) -> {
                boolean cutting = fullFanOutSent[0] && operation == Operation.LEDGER_APPEND;
                if (cutting) {
                    process.pause();
                    paused.complete(process);
                }
                return cutting;
            });
            s.world.start(() -> s.close(0));
            s.await("start a cut", paused::isDone);
            s.world.sleep(400);

            assertThat(s.cluster.scratchBytes()).isGreaterThan(plainBytesPerSuperstep / 2);
            assertThat(heapOutsideLedgers(s) - heapBefore).isLessThan(plainBytesPerSuperstep / 2);

            s.world.sleep(pauseMillis - 400);
            paused.join().resume();
            s.clients.verify(1);
            s.await("free the spilled messages", () -> s.cluster.scratchBytes() < plainBytesPerSuperstep / 4);
        });
    }

    /** Measures the heap of all nodes together. The simulated ledgers are in it too, but stand for disks. */
    private static long heapOutsideLedgers(Scenario s) {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
                - s.cluster.site().ledgers().bytes();
    }
}
