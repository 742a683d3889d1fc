package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.platform.Operation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
