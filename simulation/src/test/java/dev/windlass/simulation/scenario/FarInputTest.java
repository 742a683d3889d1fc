package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Limit;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.NodeProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every batch has one record for a window far ahead. The rest of its ledger is freed, and that record is not lost. */
class FarInputTest {
    private static final int LEAD = 200;
    private static final int RECORDS = 1_000;
    private static final Set<Operation> STORAGE = EnumSet.range(Operation.LEDGER_CREATE, Operation.METADATA_DELETE);

    private final Scenario s = new Scenario(1);
    private final Map<Integer, Operation> lastSteps = new HashMap<>();
    private int victim;
    private int stepsLeft;
    private int kills;
    private boolean countsFromCopiesAlone;

    @BeforeEach
    void keepLittle() {
        s.partitions = 1;
        s.keptWindows = 5;
        s.futureWindows = LEAD;
        s.keyRetention = Duration.ofSeconds(20);
        s.tuning = s.tuning.withSegmentBytes(8 << 10);
        s.workload = new Sums(20, 1, 2, false);
    }

    @Test
    void recordsForOneFarWindowKeepOnlyThemselves() {
        assertLittleIsKept(_ -> LEAD);
    }

    @Test
    void recordsFromAClockThatIsFarAheadKeepOnlyThemselves() {
        assertLittleIsKept(window -> window + LEAD);
    }

    /** A job that runs in passes reads its input by position. Its records here take several entries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void killsWhileLedgersAreCopiedLoseNoRecord(boolean inPasses) {
        if (inPasses) {
            s.workload = new Relay(30, 1);
            s.tuning = s.tuning.withPassRecordsPerNode(1).withLimit(Limit.LEDGER_ENTRY_BYTES, 256);
        }
        s.run(() -> {
            s.meter().set(this::killDuringCopies);
            for (int window = 0; window < LEAD; window++) {
                submit(window, LEAD + window % 3);
                s.clients.publish(window);
                s.world.sleep(500);
            }
            assertThat(kills).isGreaterThan(5);
            for (int window = LEAD; window < LEAD + 3; window++) {
                s.clients.publish(window);
                s.clients.readWhole(window);
            }
        });
    }

    /** A new owner also creates a ledger after a read, and so draws most kills of the test above. */
    @Test
    void killsThatAreCountedFromACopyAloneLoseNoRecord() {
        countsFromCopiesAlone = true;
        killsWhileLedgersAreCopiedLoseNoRecord(/* inPasses= */ true);
    }

    private static boolean isCopying() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("thin")));
    }

    /** A copy begins with a ledger that is created just after a read. Each kill comes a few steps later than the last. */
    private boolean killDuringCopies(Operation operation, NodeProcess actor) {
        if (!STORAGE.contains(operation)) {
            return false;
        }
        Operation before = lastSteps.put(actor.node(), operation);
        if (stepsLeft == 0
                && before == Operation.LEDGER_READ
                && operation == Operation.LEDGER_CREATE
                && (!countsFromCopiesAlone || isCopying())) {
            victim = actor.node();
            stepsLeft = 1 + 3 * kills;
        }
        if (stepsLeft > 0 && actor.node() == victim && --stepsLeft == 0) {
            kills++;
            s.crash(actor, 100);
        }
        return false;
    }

    private void assertLittleIsKept(IntUnaryOperator farWindowOf) {
        s.run(() -> {
            long[] peaks = new long[4];
            for (int window = 0; window < LEAD; window++) {
                submit(window, farWindowOf.applyAsInt(window));
                s.clients.publish(window);
                s.world.sleep(500);
                int quarter = window * peaks.length / LEAD;
                peaks[quarter] =
                        Math.max(peaks[quarter], s.cluster.site().ledgers().bytes());
            }

            assertThat(peaks[3]).as("the bytes in ledgers").isLessThanOrEqualTo(peaks[1] + peaks[1] / 2);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            for (int window = LEAD; window < LEAD + 30; window++) {
                s.clients.publish(window);
                s.clients.readWhole(window);
            }
        });
    }

    private void submit(int window, int farWindow) {
        long[] times = new long[RECORDS];
        Arrays.fill(times, (long) window * s.windowMillis);
        times[0] = (long) farWindow * s.windowMillis;
        assertThat(s.clients.writer().submitAt(times).accepts(times[0])).isTrue();
    }
}
