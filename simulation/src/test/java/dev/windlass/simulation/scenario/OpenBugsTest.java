package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Bugs that a scripted fault shows on any seed. Each test asserts what should happen. */
class OpenBugsTest {
    private final Scenario s = new Scenario(1);

    @Test
    @KnownBug(fails = "a record of the true time is accepted")
    void threeVotersThatStartWithOneWrongClockMakeNoRecordLate() {
        s.nodes = 3;
        s.clock = ClockMode.WALL;
        s.run(() -> {
            s.world.sleep(5_000);
            restartWithClockErrors(Duration.ofDays(2));
            restartWithClockErrors(Duration.ZERO);

            long time = now();
            assertThat(submit("key", recordAt(time)).accepts(time))
                    .as("a record of the true time is accepted")
                    .isTrue();
        });
    }

    @Test
    @KnownBug(fails = "a record of the true time is accepted")
    void twoFastClocksAmongTheFirstThreeOfFiveNewVotersMakeNoRecordLate() {
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            for (int node : s.cluster.nodes()) {
                s.crash(s.cluster.process(node), node < 3 ? 100 : 20_000);
                s.cluster.process(node).machine().setClockErrorMillis(node < 2 ? 3_600_000 : 0);
            }
            s.world.sleep(50_000);

            long time = now();
            assertThat(submit("key", recordAt(time)).accepts(time))
                    .as("a record of the true time is accepted")
                    .isTrue();
        });
    }

    /** Two workers briefly lose each other, so that a call takes long although every node reports. */
    @Test
    @KnownBug(fails = "the queued record is accepted")
    void aRecordQueuedBehindASlowCallForTheNextWindowIsNotLate() {
        s.clock = ClockMode.WALL;
        s.workload = new Sums(40, 1, 2, false);
        s.windowMillis = 30_000;
        s.grace = Duration.ofMillis(500);
        s.run(() -> {
            s.world.sleep(20_000);
            Writer writer = s.clients.newSlowestWriter();
            List<Integer> workers = s.cluster.nodes().stream()
                    .filter(node -> !node.equals(s.clients.status().coordinator()))
                    .toList();
            for (int turn = 0; turn < 20; turn++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now() + 5_000) + 1);
                s.world.sleep(end + 400 - now());
                s.cluster.site().topology().cut(workers, workers);
                s.world.after(1_100_000, () -> s.cluster.site().topology().mend(workers, workers));
                writer.submitAt(end);

                assertThat(writer.submitAt(end - 1).accepts(end - 1))
                        .as("the queued record is accepted")
                        .isTrue();
            }
        });
    }

    /** The node restarts with little room for input, so that the batches wait in scratch space. */
    @Test
    @KnownBug(fails = "The disk has damaged rows in scratch space")
    void damagedScratchOfABatchOverManyWindowsStopsNoNode() {
        int windows = 400;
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

    private void restartWithClockErrors(Duration error) {
        for (int node : s.cluster.nodes()) {
            s.crash(s.cluster.process(node), 100);
            s.cluster.process(node).machine().setClockErrorMillis(error.toMillis());
        }
        s.world.sleep(30_000);
    }

    private Rows recordAt(long time) {
        Rows record = new Rows(s.cluster.plan().inputWidth());
        s.workload.addRecord(record, time, s.world.random());
        return record;
    }

    /** Asks the engine directly, since the clients' own checks would stop the run before the bug's effect shows. */
    private Verdict submit(String key, Rows records) {
        return s.cluster.engine(0).submit(new Submission(key, 1, records, new byte[0]));
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
