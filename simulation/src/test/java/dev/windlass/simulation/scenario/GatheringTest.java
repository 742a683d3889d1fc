package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.platform.Operation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crowds of small batches, which share calls and records. */
class GatheringTest {
    @Test
    void aCrowdTakesFewAppends() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            Map<Operation, Integer> counts = countFromNow(s);
            sendAtOnce(s, 500, 0);
            assertThat(counts.get(Operation.LEDGER_APPEND)).isLessThan(500 / 5);
            s.clients.publish(2);
            s.clients.verify(3);
        });
    }

    @Test
    void aBatchOfHundredsDoesNotWaitForTheOneBefore() {
        Scenario s = new Scenario(1);
        s.partitions = 1;
        s.run(() -> {
            s.submit(0, 1);
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSendDelayMicros(40_000));
            Writer writer = s.clients.newWriter();
            writer.leaveOut(Set.copyOf(s.cluster.nodes().subList(1, s.nodes)));
            List<Long> appendedAt = new ArrayList<>();
            s.meter().set((operation, _) -> {
                if (operation == Operation.LEDGER_APPEND) {
                    appendedAt.add(s.world.millis());
                }
                return false;
            });
            CompletableFuture<Void> first = s.world.fork(() -> writer.submitAt(new long[200]));
            s.world.sleep(2);
            writer.submitAt(new long[200]);
            first.join();

            assertThat(appendedAt).hasSize(2);
            assertThat(appendedAt.getLast() - appendedAt.getFirst()).isLessThan(15);
            s.clients.publish(0);
            s.clients.verify(1);
        });
    }

    /** Late, restamped and future records share a record with others, and every key is asked for again afterwards. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void eachKeepsItsVerdictWhileOwnersDie(int seed) {
        Scenario s = new Scenario(seed);
        s.futureWindows = 1;
        s.tuning = s.tuning.withSegmentBytes(1_024);
        s.run(() -> {
            for (int window = 0; window < 6; window++) {
                int[] appendsLeft = {1 + s.world.random().nextInt(12)};
                s.meter().set((operation, process) -> {
                    if (operation == Operation.LEDGER_APPEND && --appendsLeft[0] == 0) {
                        s.crash(process, 200);
                    }
                    return false;
                });
                sendAtOnce(s, 80, Math.max(0, window - 1));
                assertThat(appendsLeft[0]).isNotPositive();
                s.clients.publish(window);
                s.clients.awaitHealth();
            }
            s.clients.publish(8);
            s.clients.verify(9);
        });
    }

    private static Map<Operation, Integer> countFromNow(Scenario s) {
        Map<Operation, Integer> counts = new EnumMap<>(Operation.class);
        s.meter().set((operation, _) -> {
            counts.merge(operation, 1, Integer::sum);
            return false;
        });
        return counts;
    }

    private static void sendAtOnce(Scenario s, int batches, long firstWindow) {
        List<CompletableFuture<Void>> calls = IntStream.range(0, batches)
                .mapToObj(number -> s.world.fork(() -> {
                    Writer writer = s.clients.newWriter();
                    if (number % 4 == 0) {
                        writer.restampLate();
                    }
                    writer.submitAt(s.world
                            .random()
                            .longs(3, firstWindow * s.windowMillis, (firstWindow + 4) * s.windowMillis)
                            .toArray());
                }))
                .toList();
        s.clients.expect("get the verdicts", () -> calls.forEach(CompletableFuture::join));
    }
}
