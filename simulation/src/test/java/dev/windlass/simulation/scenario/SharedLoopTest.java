package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.workload.JoiningLinks;
import dev.windlass.simulation.workload.OwnLinks;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The windows of a backlog share their supersteps, and each is still published as itself. */
class SharedLoopTest {
    private static final int WARM_WINDOWS = 4;
    private static final int WINDOWS = 44;

    @Test
    void fortyWindowsThatWaitForAFailoverTakeTheSuperstepsOfOne() {
        Scenario s = new Scenario(1);
        s.futureWindows = WINDOWS;
        s.workload = new JoiningLinks(600, 400);
        AtomicInteger supersteps = new AtomicInteger();
        s.run(() -> {
            fallBehind(s);
            s.probe.superstep = (place, _) -> supersteps.addAndGet(place.partition() == 0 ? 1 : 0);
            s.crash(s.cluster.process(4), 60_000);
            s.close(WINDOWS - 1);
            awaitPublished(s, WINDOWS - 1);

            assertThat(supersteps).hasValueLessThanOrEqualTo(10);
            s.clients.verify(WINDOWS);
        });
    }

    /** A report that still lists the last batch's last window must not make the next batch end at its first. */
    @Test
    void aBacklogOfManyBatchesRunsInFullOnes() {
        Scenario s = new Scenario(1);
        s.futureWindows = 400;
        s.workload = new JoiningLinks(600, 100_000);
        s.tuning = s.tuning.withLimit(Limit.BATCH_WINDOWS, 16);
        AtomicInteger loops = new AtomicInteger();
        s.probe.superstep = (place, step) -> loops.addAndGet(place.partition() == 0 && step.number() == 0 ? 1 : 0);
        s.run(() -> {
            s.clients
                    .writer()
                    .submitAt(LongStream.range(0, s.futureWindows)
                            .map(window -> window * s.windowMillis)
                            .toArray());
            s.close(s.futureWindows - 1);
            awaitPublished(s, s.futureWindows - 1);

            assertThat(loops).hasValueLessThan(s.futureWindows / 12);
            s.clients.verify(3);
        });
    }

    /**
     * A history comes in requests of many windows, each of which lands on one partition. Here a batch has room for 20 windows on
     * each node.
     */
    @Test
    void aHistoryInLargeRequestsFillsItsBatchesAsFarAsTheNodeHasRoom() {
        Scenario s = new Scenario(1);
        s.futureWindows = 400;
        s.workload = new JoiningLinks(600, 100_000);
        s.tuning = s.tuning.withPassBytes(4 * 20 * 10 * 24);
        AtomicInteger loops = new AtomicInteger();
        s.probe.superstep = (place, step) -> loops.addAndGet(place.partition() == 0 && step.number() == 0 ? 1 : 0);
        s.run(() -> {
            for (long first = 0; first < s.futureWindows; first += 50) {
                s.clients
                        .writer()
                        .submitAt(LongStream.range(10 * first, 10 * (first + 50))
                                .map(link -> link / 10 * s.windowMillis)
                                .toArray());
            }
            s.close(s.futureWindows - 1);
            awaitPublished(s, s.futureWindows - 1);

            assertThat(loops).hasValueLessThanOrEqualTo(35);
            s.clients.verify(3);
        });
    }

    /** Where supersteps are slow, a backlog that took a loop for every few windows would hardly shrink. */
    @Test
    void windowsShareALoopUpToSeveralBatchesOfRecordsForEachNode() {
        assertThat(loopsForBacklog(tuning -> tuning.withLimit(Limit.BATCH_RECORDS, 40)))
                .isEqualTo(1);
    }

    /** The batch's usual records are those of a few windows. */
    @Test
    void andBeyondThoseOnceTheyHaveSharedOne() {
        assertThat(loopsForBacklog(tuning -> tuning.withLimit(Limit.BATCH_RECORDS, 2)))
                .isLessThanOrEqualTo(3);
    }

    @Test
    void butNotBeyondAPartOfWhatOnePassMayHold() {
        assertThat(loopsForBacklog(tuning -> tuning.withPassBytes(8 << 10))).isBetween(2, WINDOWS / 2);
    }

    /** The loop is saved at every superstep, so its first window goes on from there alone. The last kill is between two finishes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 5, Integer.MAX_VALUE})
    void aKillInASharedLoopChangesNoWindow(int superstep) {
        Scenario s = new Scenario(superstep % 100);
        s.futureWindows = WINDOWS;
        s.workload = superstep % 2 == 0 ? new OwnLinks(600, 400) : new JoiningLinks(600, 400);
        s.tuning = s.tuning.withCutEverySupersteps(1);
        AtomicBoolean killed = new AtomicBoolean();
        Consumer<Boolean> killIf = isDue -> {
            if (isDue && !killed.getAndSet(true)) {
                s.crash(s.cluster.process(3), 2_000);
            }
        };
        s.run(() -> {
            fallBehind(s);
            s.probe.superstep = (_, step) -> killIf.accept(
                    step.number() == superstep && !step.laterWindows().isEmpty());
            s.probe.finish =
                    (place, _) -> killIf.accept(superstep == Integer.MAX_VALUE && place.window() == WINDOWS / 2);
            s.close(WINDOWS - 1);

            s.clients.verify(WINDOWS);
            assertThat(killed).isTrue();
        });
    }

    /** The job goes by that in choosing between fewer supersteps and less work. */
    @Test
    void theJobIsToldWhatABarrierHasLatelyCost() {
        Scenario s = new Scenario(1);
        s.futureWindows = WINDOWS;
        s.workload = new JoiningLinks(600, 400);
        AtomicInteger barrierMillis = new AtomicInteger();
        s.probe.superstep = (_, step) -> barrierMillis.set(step.headroom().barrierMillis());
        s.run(() -> {
            publishOneByOne(s, 0, 10);
            assertThat(barrierMillis).hasValueLessThan(6);

            delayMessages(s, 20);
            publishOneByOne(s, 10, 20);
            assertThat(barrierMillis).hasValueBetween(10, 60);

            delayMessages(s, 0);
            publishOneByOne(s, 20, WINDOWS);
            assertThat(barrierMillis).hasValueLessThan(6);
        });
    }

    private static void delayMessages(Scenario s, int millis) {
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * millis));
    }

    private static void publishOneByOne(Scenario s, int from, int to) {
        for (int window = from; window < to; window++) {
            s.submit(window, 10);
            s.close(window);
            awaitPublished(s, window);
        }
    }

    private static int loopsForBacklog(UnaryOperator<Tuning> tuning) {
        Scenario s = new Scenario(1);
        s.futureWindows = WINDOWS;
        s.workload = new JoiningLinks(600, 400);
        s.tuning = tuning.apply(s.tuning);
        AtomicInteger loops = new AtomicInteger();
        s.run(() -> {
            fallBehind(s);
            s.probe.superstep = (place, step) -> loops.addAndGet(place.partition() == 0 && step.number() == 0 ? 1 : 0);
            s.close(WINDOWS - 1);
            awaitPublished(s, WINDOWS - 1);
            s.probe.superstep = (_, _) -> {};
            s.clients.verify(WINDOWS);
        });
        return loops.get();
    }

    private static void fallBehind(Scenario s) {
        for (int window = 0; window < WINDOWS; window++) {
            s.submit(window, 10);
            if (window < WARM_WINDOWS) {
                s.close(window);
                awaitPublished(s, window);
            }
        }
    }

    private static void awaitPublished(Scenario s, long window) {
        s.await(
                "publish window " + window,
                () -> Long.valueOf(window).equals(s.clients.status().published()));
    }
}
