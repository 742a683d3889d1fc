package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.Sums;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that scratch space damages cost an attempt, whoever meets them, and are nobody's fault but the disk's. */
class DamagedScratchTest {
    private static final int WINDOWS = 30;

    /** The damage comes later in each window, so that it meets the job's calls, the first frames and the later ones. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageStopsNoNodeIsNotBlamedOnTheJobAndChangesNoResult(boolean jobSwallowsFailures) {
        Scenario s = scenario();
        s.probe.swallowsFailures = jobSwallowsFailures;
        s.run(() -> {
            for (int window = 0; window < WINDOWS; window++) {
                s.cluster.process(1).machine().damageScratchReadAfter(window);
                publish(s, window);
            }
            s.clients.verify(WINDOWS);
        });
    }

    /** Each attempt meets the damage of another node, which says nothing about how the next will fare. */
    @Test
    void damageOnOneNodeAfterAnotherEarnsNoLongerPauses() {
        Scenario s = scenario();
        s.nodes = 7;
        s.partitions = 7;
        AtomicInteger attempts = new AtomicInteger();
        s.probe.superstep = (place, step) -> {
            if (place.stage() == 0 && place.partition() == 0 && step.number() == 0 && attempts.get() < s.nodes) {
                s.cluster.process(attempts.getAndIncrement()).machine().damageScratchReadAfter(0);
            }
        };
        s.run(() -> {
            s.submit(0, 300);
            long start = s.world.millis();
            s.close(0);
            s.await("publish", () -> Long.valueOf(0).equals(s.clients.status().published()));

            assertThat(attempts).hasValue(s.nodes);
            assertThat(s.world.millis() - start).isLessThan(1_000L * s.nodes);
            s.clients.verify(1);
        });
    }

    /** The node restarts with little room for input, so that the batches wait in scratch space. */
    @Test
    void damagedScratchOfABatchOverManyWindowsStopsNoNode() {
        int windows = 400;
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.futureWindows = 2 * windows;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            for (int batch = 0; batch < 10; batch++) {
                s.clients
                        .writer()
                        .submitAt(LongStream.range(0, 10L * windows)
                                .map(record -> record % windows * s.windowMillis)
                                .toArray());
            }
            s.cluster.setMemoryBytes(1 << 20);
            s.crash(s.cluster.process(0), 100);
            s.world.sleep(1_000);
            s.clients.awaitHealth();
            assertThat(s.cluster.scratchBytes()).isPositive();
            s.cluster.process(0).machine().damageScratchReadAfter(0);

            s.clients.verify(windows);
        });
    }

    private static Scenario scenario() {
        Scenario s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 6;
        s.workload = new Sums(200, 3, 4, false);
        s.tuning = s.tuning.withBufferBytes(1);
        return s;
    }

    private static void publish(Scenario s, long window) {
        long epoch = s.clients.status().epoch();
        s.submit(window, 300);
        s.close(window);
        s.await("publish window " + window, () -> {
            assertThat(s.clients.status().jobFailure()).isEmpty();
            return Long.valueOf(window).equals(s.clients.status().published());
        });
        assertThat(s.clients.status().epoch()).isGreaterThan(epoch);
    }
}
