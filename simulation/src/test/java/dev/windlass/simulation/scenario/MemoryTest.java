package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.read.ExportSeats;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node holds stays within its account, and requests never keep windows or recovery from it. */
class MemoryTest {
    private static final long HEAP_BYTES = 1 << 20;

    private final Scenario s = new Scenario(1);

    @Test
    void windowsArePublishedThroughAFailureWhileRequestsHoldAllThatTheyCan() {
        s.run(() -> {
            restartWithHeap(HEAP_BYTES);
            IntStream.range(0, 20).forEach(_ -> s.submit(0, 500));
            List<Reservation> held = new ArrayList<>();
            for (int node : s.cluster.nodes()) {
                Stream.of(Use.BATCHES, Use.READS, Use.EXPORTS, Use.ANSWERS, Use.INTAKE)
                        .forEach(use -> held.addAll(takeAll(s.cluster.memory(node), use)));
            }
            s.cluster.crash(2);

            s.clients.publish(0);

            held.forEach(Reservation::close);
            s.clients.verify(1);
        });
    }

    /** With a window for each record, most of the input waits in bundles. */
    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void nodesThatRestartWithLessHeapThanTheirWaitingInputKeepItInScratchSpace(int windows) {
        s.futureWindows = 1_000;
        s.workload = new Components(ComponentsJob.DEFAULT, 500);
        s.run(() -> {
            long[] times = LongStream.range(0, 2_000)
                    .map(record -> (1 + record % windows) * s.windowMillis)
                    .toArray();
            IntStream.range(0, 150).forEach(_ -> s.clients.writer().submitAt(times));
            restartWithHeap(HEAP_BYTES);

            assertThat(s.clients.status().backlogBytes()).isGreaterThan(s.nodes * HEAP_BYTES);
            assertThat(s.cluster.scratchBytes()).isGreaterThan(HEAP_BYTES);
            if (windows == 1) {
                assertThat(s.cluster.nodes())
                        .allSatisfy(node -> assertThat(s.cluster.memory(node).reservedBytes(Use.INPUT))
                                .isBetween(1L, HEAP_BYTES / 3));
            }
            s.clients.verify(2);
            s.world.sleep(1_000);
            assertThat(s.cluster.scratchBytes()).isZero();
        });
    }

    @Test
    void waitingInputThatScratchSpaceDamagesIsReadFromItsJournal() {
        s.workload = new Components(ComponentsJob.DEFAULT, 500);
        s.run(() -> {
            IntStream.range(0, 150).forEach(_ -> s.submit(1, 2_000));
            restartWithHeap(HEAP_BYTES);
            assertThat(s.cluster.scratchBytes()).isGreaterThan(HEAP_BYTES);

            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().damageScratchReadAfter(0));

            s.clients.verify(1);
        });
    }

    @Test
    void aJobWhoseLoopOutgrowsTheHeapFailsItsWindowAndGoesOnWithMore() {
        s.workload = new Sums(200_000, 3, 30, false);
        s.run(() -> {
            restartWithHeap(HEAP_BYTES);
            s.submit(0, 1_000);
            s.close(0);

            s.await("fail", () -> s.clients.status().blockedBy().contains("of heap that a node has for its loops"));

            restartWithHeap(1 << 30);
            s.clients.verify(1);
        });
    }

    @Test
    void ofExportsThatStartTogetherOnlySoManyRunAndTheSeatsOfACrashedNodeComeBack() {
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            List<Integer> others = s.cluster.nodes().stream()
                    .filter(node -> node != coordinator)
                    .toList();
            assertThat(takeSeats(others.get(0), 195)).hasSize(ExportSeats.SEATS);
            s.world.sleep(20_000);
            assertThat(takeSeats(others.get(1), 1)).isEmpty();

            s.cluster.crash(others.get(0));
            s.world.sleep(10_000);
            List<Engine.Seat> seats = takeSeats(others.get(1), 195);
            assertThat(seats).hasSize(ExportSeats.SEATS);

            s.cluster.process(others.get(1)).start(seats.getFirst()::close);
            assertThat(takeSeats(others.get(2), 2)).hasSize(1);
        });
    }

    private void restartWithHeap(long bytes) {
        s.cluster.nodes().forEach(s.cluster::crash);
        s.cluster.setMemoryBytes(bytes);
        s.cluster.nodes().forEach(s.cluster::start);
        s.clients.awaitHealth();
    }

    private List<Engine.Seat> takeSeats(int node, int exports) {
        List<Engine.Seat> seats = new ArrayList<>();
        List<EngineException> refusals = new ArrayList<>();
        for (int export = 0; export < exports; export++) {
            s.cluster.process(node).start(() -> {
                try {
                    seats.add(s.cluster.engine(node).takeExportSeat());
                } catch (EngineException e) {
                    refusals.add(e);
                }
            });
        }
        s.await("answer all", () -> seats.size() + refusals.size() == exports);
        assertThat(refusals).allMatch(refusal -> refusal.reason() == EngineException.Reason.OVERLOADED);
        return seats;
    }

    private static List<Reservation> takeAll(MemoryAccount memory, Use use) {
        List<Reservation> held = new ArrayList<>();
        do {
            held.add(memory.open(use));
        } while (held.getLast().tryResize(100));
        while (held.getFirst().tryResize(held.getFirst().bytes() + 100)) {
            assertThat(held.getFirst().bytes()).isLessThan(HEAP_BYTES);
        }
        return held;
    }
}
