package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.memory.Use;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node holds of input before it runs, besides its backlog, has bounds too. */
class WaitingInputTest {
    private static final int LINK_BYTES = 24;

    /** The sender cannot close window 0 before it has sent far more of window 1 than the heap has room for. */
    @Test
    void batchesThatAWindowWaitsForGetInThoughLaterWindowsHaveFilledTheirRoom() {
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.memoryBytes = 1 << 20;
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.run(() -> {
            s.submit(0, 100);
            s.clients.writer().sayHolding(0L);
            s.clients.expect("send what window 0 waits for", () -> {
                for (int batch = 0; batch < 100; batch++) {
                    s.submit(1, 500);
                }
            });
            // The status has the backlog of the node's last report.
            s.await("a backlog above the memory", () -> s.clients.status().backlogBytes() > s.memoryBytes);

            s.clients.publish(1);
            s.clients.verify(2);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterInputLeavesAJobWithoutPassesTheRoomOfItsOpenWindow(boolean restart) {
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.memoryBytes = 1 << 20;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            s.clients.writer().sayHolding(0L);
            s.clients.expect(
                    "send what window 0 waits for",
                    () -> IntStream.range(0, 100).forEach(batch -> s.submit(1 + batch % 8, 500)));
            if (restart) {
                s.cluster.crash(0);
                s.cluster.start(0);
            }

            s.clients.expect("send window 0", () -> IntStream.range(0, 15).forEach(_ -> s.submit(0, 500)));

            assertThat(s.cluster.memory(0).reservedBytes(Use.INPUT)).isLessThan(s.memoryBytes / 3);
            s.clients.publish(8);
            s.clients.verify(9);
        });
    }

    @Test
    void aJobWithoutPassesTakesNoMoreForALaterWindowThanForTheOpenOne() {
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.memoryBytes = 1 << 20;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            s.clients.writer().sayHolding(0L);
            s.world.start(() -> IntStream.range(0, 100).forEach(_ -> s.submit(1, 500)));
            s.world.sleep(30_000);

            assertThat(s.clients.status().backlogBytes()).isBetween(s.memoryBytes / 5, s.memoryBytes / 4);
            s.clients.expect("send to other windows", () -> {
                s.submit(0, 500);
                s.submit(2, 500);
            });
        });
    }

    /** Each round also has a record for the very last window, which would keep any file that it is in. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scratchSpaceLevelsOffWhileASenderStaysAhead(boolean isDamaged) {
        int windows = 40;
        int ahead = 6;
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.futureWindows = 2 * windows;
        s.memoryBytes = 1 << 18;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            long firstRoundsBytes = 0;
            for (int window = 0; window < windows; window++) {
                s.clients.writer().sayHolding((long) window * Scenario.WINDOW_MILLIS);
                for (int batch = 0; batch < 4; batch++) {
                    if (isDamaged && batch == 0) {
                        s.cluster.process(0).machine().damageScratchReadAfter(0);
                    }
                    s.submit(window + ahead, 400);
                }
                s.submit(windows + ahead, 1);
                firstRoundsBytes = window < ahead ? s.cluster.scratchBytes() : firstRoundsBytes;
                assertThat(s.cluster.scratchBytes()).isLessThanOrEqualTo(5 * firstRoundsBytes);
                s.clients.publish(window);
            }

            s.clients.publish(windows + ahead);
            s.clients.verify(windows);
            assertThat(s.cluster.scratchBytes()).isZero();
        });
    }

    @Test
    void aRecordThatIsQueuedBehindBatchesOfTheNextWindowIsNotLateForLackOfRoom() {
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.clock = ClockMode.WALL;
        s.windowMillis = 60_000;
        s.grace = Duration.ofSeconds(5);
        s.memoryBytes = 1 << 20;
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.run(() -> {
            long now = s.clients.watermark().now();
            long next = now / s.windowMillis + 1;
            long end = next * s.windowMillis;
            s.world.sleep(end - now);
            for (int batch = 0; batch < 30; batch++) {
                s.submit(next, 500);
            }

            assertThat(s.clients.refusals()).isPositive();
            assertThat(s.clients.writer().submitAt(end - 1).accepts(end - 1)).isTrue();
        });
    }

    /** A loop that has been dropped shows as input that is prepared a second time. */
    @Test
    void aQueueThatComesLatestWindowFirstIsNotAllKeptPrepared() {
        int windows = 8;
        int linksPerPass = 100;
        Scenario s = new Scenario(1);
        s.nodes = 1;
        s.partitions = 1;
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
        s.tuning = s.tuning.withPassBytes((long) linksPerPass * LINK_BYTES);
        long[] prepared = {0};
        s.probe.prepare = (_, rows) -> prepared[0] += rows.size();
        s.run(() -> {
            for (int window = windows; window >= 1; window--) {
                s.submit(window, linksPerPass);
                s.world.sleep(100);
            }
            prepared[0] = 0;
            s.clients.publish(windows);
            s.clients.verify(windows);
        });

        assertThat((long) windows * linksPerPass - prepared[0])
                .as("links kept prepared")
                .isLessThanOrEqualTo(2L * linksPerPass);
    }
}
