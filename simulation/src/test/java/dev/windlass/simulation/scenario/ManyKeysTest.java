package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.simulation.platform.LedgerStore;
import dev.windlass.simulation.platform.Operation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more idempotency keys than a heap holds, of the greatest length, each with one verdict. */
class ManyKeysTest {
    private static final int KEY_BYTES = 128;
    private static final int AT_ONCE = 50;
    private static final Set<Operation> STORING =
            Set.of(Operation.LEDGER_CREATE, Operation.LEDGER_READ, Operation.LEDGER_DELETE, Operation.METADATA_WRITE);

    /** Every attempt has a note of its own, so a second verdict on a key would show. */
    private final Map<Integer, Integer> notes = new HashMap<>();

    private final List<String> refusals = new ArrayList<>();
    private int attempts;
    private int noteBytes = Integer.BYTES;

    @Test
    void theyKeepTheirVerdictsAndARestartReadsFewOfThem() {
        Scenario s = small(1, 3, 3);
        s.run(() -> {
            send(s, 0, 9_000, 250);
            assertThat(refusals).isEmpty();

            LedgerStore ledgers = s.cluster.site().ledgers();
            s.world.sleep(3_000);
            long before = ledgers.bytesRead();
            restartAll(s);
            send(s, 9_000, 9_020, 0);
            assertThat(ledgers.bytesRead() - before).isLessThan(9_000 * KEY_BYTES / 8);
            assertThat(ledgers.count()).isLessThan(3 * 20);

            send(s, 0, 9_020, 0);
            assertThat(attempt(s, 7, 2)).isEmpty();
            assertThat(refusals).containsExactly("KEY_REUSED");
        });
    }

    /** Such small segments make a run of each second's keys. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void whileNodesDieAsTheyWriteMergeAndReadRuns(int seed) {
        Scenario s = small(seed, 5, 2);
        s.tuning = s.tuning.withSegmentBytes(2_048);
        int[] kills = {0};
        s.run(() -> {
            s.meter().set((operation, process) -> {
                if (STORING.contains(operation) && s.world.chance(0.01)) {
                    kills[0]++;
                    s.crash(process, 200);
                }
                return false;
            });
            for (int next = 0; next < 800; next += 10) {
                send(s, next, next + 10, 1_000);
                int earlier = s.world.random().nextInt(next + 1);
                send(s, earlier, earlier + 20, 0);
            }
            send(s, 0, 800, 0);
        });
        assertThat(kills[0]).isGreaterThan(5);
    }

    @Test
    void withNoRoomForFilters() {
        Scenario s = small(1, 1, 4);
        s.memoryBytes = 4 << 10;
        s.run(() -> {
            for (int next = 0; next < 100; next += 2) {
                send(s, next, next + 2, 1_000);
            }
            restartAll(s);
            send(s, 0, 102, 0);
        });
    }

    @Test
    void withNotesThatTakeSeveralEntries() {
        Scenario s = small(1, 1, 1);
        s.memoryBytes = 1 << 30;
        noteBytes = 1_100_000;
        s.run(() -> {
            for (int next = 0; next < 20; next += 2) {
                send(s, next, next + 2, 1_500);
            }
            restartAll(s);
            send(s, 0, 20, 0);
        });
    }

    @Test
    void theyLastTheirTimeAndThenTakeNoRoomUnlessTheirWindowIsOpen() {
        Scenario s = small(1, 1, 1);
        s.keyRetention = Duration.ofSeconds(80);
        s.tuning = s.tuning.withSegmentBytes(2_048);
        s.run(() -> {
            LedgerStore ledgers = s.cluster.site().ledgers();
            send(s, 0, 3_000, 500);
            s.world.sleep(45_000);
            restartAll(s);
            send(s, 0, 3_000, 0);

            s.submit(1, 1);
            send(s, 3_000, 3_020, 2_000);
            s.world.sleep(120_000);
            assertThat(ledgers.bytes()).isLessThan(3_000 * KEY_BYTES / 2);
            restartAll(s);
            s.clients.writer().repeatAny();
            s.clients.verify(1);

            s.world.sleep(120_000);
            assertThat(ledgers.bytes()).isLessThan(3_000 * KEY_BYTES / 20);
        });
    }

    @Test
    void aFloodIsRefusedButKeepsOutNeitherRepeatsNorLargerBatchesNorLaterOnes() {
        Scenario s = small(1, 1, 1);
        s.memoryBytes = 256 << 20;
        s.keyRetention = Duration.ofDays(1);
        s.run(() -> {
            int next = 0;
            for (; refusals.size() < 1_000; next += 500) {
                inParallel(s, next, next + 500, key -> attempt(s, key, 1));
            }
            assertThat(refusals).allMatch(why -> why.contains("500 new idempotency keys a second"));
            assertThat(notes.size()).isGreaterThan(60 * 500);

            int before = s.clients.refusals();
            IntStream.range(0, 100).forEach(_ -> s.submit(0, 2));
            assertThat(s.clients.refusals()).isEqualTo(before);
            assertThat(attempt(s, 0, 1)).isPresent();

            s.world.sleep(1_000);
            refusals.clear();
            send(s, next, next + 100, 0);
            assertThat(refusals).isEmpty();
        });
    }

    /** The heap has room for 400 such keys. */
    private static Scenario small(int seed, int nodes, int partitions) {
        Scenario s = new Scenario(seed);
        s.nodes = nodes;
        s.partitions = partitions;
        s.memoryBytes = 1 << 20;
        return s;
    }

    private static void restartAll(Scenario s) {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        s.clients.awaitHealth();
    }

    /** Gets a verdict for each key of a range, some at a time. */
    private void send(Scenario s, int from, int to, int pauseMillis) {
        for (int first = from; first < to; first += AT_ONCE) {
            inParallel(s, first, Math.min(to, first + AT_ONCE), key -> {
                while (attempt(s, key, 1).isEmpty()) {
                    s.world.sleep(100);
                }
            });
            s.world.sleep(pauseMillis);
        }
    }

    private static void inParallel(Scenario s, int from, int to, IntConsumer call) {
        List<CompletableFuture<Void>> calls = IntStream.range(from, to)
                .mapToObj(key -> s.world.fork(() -> call.accept(key)))
                .toList();
        s.clients.expect("get the verdicts", () -> calls.forEach(CompletableFuture::join));
    }

    private Optional<Verdict> attempt(Scenario s, int key, long fingerprint) {
        int node = s.cluster.anyNode();
        if (!s.cluster.process(node).isAlive()) {
            return Optional.empty();
        }
        Submission submission = new Submission(
                ("%0" + KEY_BYTES + "d").formatted(key),
                fingerprint,
                new Rows(s.cluster.plan().inputWidth()),
                Arrays.copyOf(
                        ByteBuffer.allocate(Integer.BYTES).putInt(attempts++).array(), noteBytes));
        CompletableFuture<Optional<Verdict>> answer = new CompletableFuture<>();
        s.cluster.process(node).start(() -> {
            try {
                answer.complete(Optional.of(s.cluster.engine(node).submit(submission)));
            } catch (EngineException e) {
                switch (e.reason()) {
                    case UNAVAILABLE -> {}
                    case OVERLOADED -> refusals.add(e.getMessage());
                    default -> refusals.add(e.reason().name());
                }
                answer.complete(Optional.empty());
            }
        });
        Optional<Verdict> verdict = s.world.await(answer, 3_000) ? answer.join() : Optional.empty();
        verdict.map(given -> ByteBuffer.wrap(given.note()).getInt())
                .ifPresent(note -> assertThat(note).as("key %d", key).isEqualTo(notes.computeIfAbsent(key, _ -> note)));
        return verdict;
    }
}
