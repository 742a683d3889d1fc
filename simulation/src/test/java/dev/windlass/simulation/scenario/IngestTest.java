package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts under wrong clocks, cuts, overload and kills. */
class IngestTest {
    private static final long DAY_MILLIS = 86_400_000;

    @Test
    void aKeyKeepsItsVerdictWhenEveryClockJumpsADay() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.submit(0, 5);
            s.clients.publish(0);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setClockErrorMillis(DAY_MILLIS));
            s.world.sleep(5_000);
            s.clients.writer().repeatAny();
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.awaitHealth();
            s.world.sleep(5_000);
            s.clients.writer().repeatAny();
            s.clients.verify(1);
        });
    }

    @Test
    void aNewCoordinatorWithASlowClockGetsNoRecordRefused() {
        Scenario s = new Scenario(1);
        s.clock = ClockMode.WALL;
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            s.cluster.process(coordinator + 1).machine().setClockErrorMillis(-DAY_MILLIS);
            s.cluster.process(coordinator).kill();
            for (int i = 0; i < 300; i++) {
                long now = s.clients.watermark().now();
                s.world.start(() -> assertThat(s.clients.writer().submitAt(now).accepts(now))
                        .isTrue());
                s.world.sleep(20);
            }
            s.world.sleep(20_000);
            assertThat(s.clients.status().coordinator()).isEqualTo(coordinator + 1);
            s.clients.verify(10);
        });
    }

    /** Most voters are cut off one by one, so nobody fences the six other nodes, and their ledgers go on working. */
    @Test
    void nodesThatCannotReachMostVotersStopAcknowledging() {
        Scenario s = new Scenario(1);
        s.nodes = 9;
        s.partitions = 36;
        s.run(() -> {
            Topology topology = s.cluster.site().topology();
            List<Integer> lostVoters = List.of(2, 3, 4);
            lostVoters.forEach(voter -> topology.cut(List.of(voter), s.cluster.nodes()));
            topology.cut(s.cluster.nodes(), lostVoters);
            s.world.sleep(5_000);
            List<CompletableFuture<Void>> submissions = IntStream.range(0, 50)
                    .mapToObj(_ -> s.world.fork(() -> s.submit(0, 1)))
                    .toList();
            s.world.sleep(10_000);
            assertThat(submissions).noneMatch(CompletableFuture::isDone);

            lostVoters.forEach(voter -> topology.mend(List.of(voter), s.cluster.nodes()));
            topology.mend(s.cluster.nodes(), lostVoters);
            s.clients.expect("get the verdicts", () -> submissions.forEach(CompletableFuture::join));
            s.clients.verify(1);
        });
    }

    @Test
    void whileWindowsAreHeldUpTheBacklogStaysBoundedAndThenDrains() {
        Scenario s = new Scenario(1);
        s.memoryBytes = 1 << 20;
        s.workload = new Sums(40, 1, 2, false);
        boolean[] held = {true};
        s.probe.superstep = (_, step) -> {
            if (held[0]) {
                step.voteToContinue();
            }
        };
        s.run(() -> {
            s.submit(0, 1);
            s.close(0);
            CompletableFuture<Void> producer = s.world.fork(() -> {
                for (int window = 1; window <= 100; window++) {
                    s.submit(window, 1_000);
                    s.close(window);
                }
            });
            s.world.sleep(5_000);

            assertThat(producer).isNotDone();
            assertThat(s.clients.status().backlogBytes()).isBetween(1L, s.nodes * s.memoryBytes / 4);

            held[0] = false;
            s.clients.expect("drain the backlog", producer::join);
            s.clients.verify(3);
        });
    }

    /** The batch takes three ledger entries, and the writer dies before one of them. Seeds vary what survives. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aBatchThatAKillCutsShortCountsOnce(int entriesSent) {
        IntStream.range(0, 3).forEach(seed -> {
            Scenario s = new Scenario(seed);
            s.workload = new Sums(40, 1, 2, false);
            int[] appends = {0};
            s.run(() -> {
                s.meter().set((operation, process) -> {
                    if (operation == Operation.LEDGER_APPEND && appends[0]++ == entriesSent) {
                        s.crash(process, 1_000);
                    }
                    return !process.isAlive();
                });
                s.submit(0, 90_000);
                s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
                s.clients.verify(0);
            });
            assertThat(appends[0]).isGreaterThan(entriesSent);
        });
    }
}
