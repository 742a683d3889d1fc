package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read waits for a node that is at work on it, unless its client has left or another node does better. */
class LongReadsTest {
    private static final long FOR_GOOD_MILLIS = 100_000_000;

    private final Scenario s = new Scenario(1);

    LongReadsTest() {
        s.workload = new Components(ComponentsJob.DEFAULT, 500);
    }

    @ParameterizedTest
    @CsvSource({"5, 1000", "5, 4000", "1, 10000", "5, 35000"})
    void aQueryThatTakesLongOnEveryNodeIsAnswered(int nodes, long millis) {
        s.nodes = nodes;
        s.run(() -> {
            publishAWindow();
            s.cluster.nodes().forEach(node -> delayWorkOn(node, millis));

            assertThat(isAnswered(this::readRanking))
                    .as("the slow query is answered")
                    .isTrue();
        });
    }

    /** As in a collection of garbage. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1_000, 2_500})
    void aLongQueryIsAnsweredByNodesThatKeepStoppingForAMoment(int everyMillis) {
        s.run(() -> {
            publishAWindow();
            s.cluster.nodes().forEach(node -> delayWorkOn(node, 10_000));
            List<Integer> others = s.cluster.nodes().subList(1, s.nodes);
            s.world.start(() -> {
                for (int stops = 0; stops < 60_000 / everyMillis; stops++) {
                    s.world.sleep(everyMillis);
                    others.forEach(node -> s.cluster.process(node).pause());
                    s.world.sleep(150);
                    others.forEach(node -> s.cluster.process(node).resume());
                }
            });

            assertThat(isAnswered(this::readRanking)).isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource({"true, 5000", "true, 12000", "false, 5000", "false, 12000"})
    void aLongQueryIsAnsweredThoughANodeThatWorksOnItIsLost(boolean crashes, int afterMillis) {
        s.run(() -> {
            publishAWindow();
            s.cluster.nodes().forEach(node -> delayWorkOn(node, 15_000));
            int victim = s.clients.status().coordinator() == 1 ? 2 : 1;
            s.world.start(() -> {
                s.world.sleep(afterMillis);
                if (crashes) {
                    s.cluster.crash(victim);
                } else {
                    s.cluster.process(victim).pause();
                }
            });

            assertThat(isAnswered(this::readRanking)).isTrue();
        });
    }

    @Test
    void aReadEndsDuringAQueryOnceItsClientHasLeft() {
        s.nodes = 1;
        s.run(() -> {
            publishAWindow();
            delayWorkOn(0, FOR_GOOD_MILLIS);
            long leavesAt = s.world.millis() + 20_000;
            Requester client = () -> {
                if (s.world.millis() >= leavesAt) {
                    throw new EngineException(EngineException.Reason.OVERLOADED, "The client has left");
                }
            };

            assertThat(isAnswered(
                            () -> ScopedValue.where(Requester.CURRENT, client).call(this::readRanking)))
                    .isFalse();
            assertThat(s.world.millis()).isBetween(leavesAt, leavesAt + 2_000);
        });
    }

    /** The node is the one that was called, whose own copies come first whatever the coordinator thinks of it. */
    @Test
    void anExportLeavesANodeWhoseQueriesHangAndDoesNotWaitForItAgain() {
        s.run(() -> {
            publishAWindow();
            delayWorkOn(0, FOR_GOOD_MILLIS);
            assertThat(isAnswered(this::readAsExport)).isTrue();

            long start = s.world.millis();
            assertThat(isAnswered(this::readAsExport)).isTrue();
            assertThat(s.world.millis() - start).isLessThan(3_000);
        });
    }

    private void publishAWindow() {
        s.submit(0, 200);
        s.clients.publish(0);
        s.clients.awaitHealth();
        s.await(
                "make standbys",
                () -> s.nodes == 1 || s.clients.status().reserves().partitionsWithoutStandby() == 0);
        s.world.sleep(5_000);
    }

    private void delayWorkOn(int node, long millis) {
        s.cluster.process(node).machine().setComputeDelayMillis(millis);
    }

    private boolean readAsExport() {
        try (Reservation room = s.cluster.memory(0).open(Use.EXPORTS)) {
            return ScopedValue.where(CallMemory.CURRENT, new CallMemory(room)).call(this::readRanking);
        }
    }

    private boolean readRanking() {
        var reader =
                (RingReader) ComponentsJob.DEFAULT.reader(s.cluster.engine(0).open(0));
        return !reader.top(RingReader.Order.SIZE, 3, Long.MAX_VALUE).isEmpty();
    }

    private boolean isAnswered(BooleanSupplier read) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        s.cluster.process(0).start(() -> {
            try {
                answered.complete(read.getAsBoolean());
            } catch (EngineException _) {
                answered.complete(false);
            }
        });
        for (int second = 0; second < 60 && !answered.isDone(); second++) {
            s.world.sleep(1_000);
        }
        s.await("end the read", answered::isDone);
        return answered.join();
    }
}
