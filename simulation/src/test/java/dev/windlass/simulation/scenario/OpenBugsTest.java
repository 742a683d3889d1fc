package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that a scripted fault shows on any seed. Each test asserts what should happen. */
class OpenBugsTest {
    private final Scenario s = new Scenario(1);

    /** Until the clocks are set, nothing tells this from a stop of two days. */
    @Test
    @KnownBug(fails = "a record of the true time is accepted")
    void clocksThatStayAheadAfterAStartMakeNoRecordLate() {
        s.nodes = 3;
        s.clock = ClockMode.WALL;
        s.run(() -> {
            for (Duration error : List.of(Duration.ofDays(2), Duration.ZERO)) {
                for (int node : s.cluster.nodes()) {
                    s.crash(s.cluster.process(node), 100);
                    s.cluster.process(node).machine().setClockErrorMillis(error.toMillis());
                }
                s.world.sleep(90_000);
            }

            // The clients' own checks would stop the run before the bug's effect shows.
            Rows none = new Rows(s.cluster.plan().inputWidth());
            Verdict verdict = s.cluster.engine(0).submit(new Submission("key", 1, none, new byte[0]));
            assertThat(verdict.accepts(s.clients.watermark().now()))
                    .as("a record of the true time is accepted")
                    .isTrue();
        });
    }

    /** The client loses a time-out and a retry at the node's address, where nothing can see it. */
    @Test
    @KnownBug(fails = "the retried record is accepted")
    void aClientThatCallsALongRetiredNodeIsNotLate() {
        s.nodes = 6;
        s.clock = ClockMode.WALL;
        s.run(() -> {
            s.cluster.process(5).kill();
            s.cluster.site().setLineup(new Lineup(s.nodes, Set.of(), Set.of(5), false), 0);
            s.world.sleep(60_000);
            long time = s.clients.watermark().now();
            s.world.sleep(6_000);

            assertThat(s.clients.writer().submitAt(time).accepts(time))
                    .as("the retried record is accepted")
                    .isTrue();
        });
    }

    /** The sender shows the held window's last record only after the later ones, which have room only after its close. */
    @Test
    @KnownBug(fails = "the held window's last record is sent")
    void aHeldWindowWhoseLastRecordIsBehindMoreThanFitsGetsIt() {
        s.nodes = 1;
        s.partitions = 1;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            s.cluster.setPageBytes(300_000);
            s.crash(s.cluster.process(0), 100);
            s.clients.writer().sayHolding(0L);
            AtomicBoolean sent = new AtomicBoolean();
            s.world.start(() -> {
                IntStream.range(0, 60).forEach(batch -> s.submit(1 + batch % 6, 100));
                s.submit(0, 1);
                sent.set(true);
            });
            s.world.sleep(120_000);

            assertThat(sent.get()).as("the held window's last record is sent").isTrue();
        });
    }

    /** Only the window's close makes room for the rest of the burst, and the record is sent only after that. */
    @Test
    @KnownBug(fails = "the queued record is accepted")
    void aRecordQueuedBehindMoreThanFitsInMemoryIsNotLate() {
        s.nodes = 3;
        s.clock = ClockMode.WALL;
        s.workload = new Sums(40, 1, 2, false);
        s.windowMillis = 60_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            s.cluster.setPageBytes(600_000);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            long now = s.clients.watermark().now();
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now) + 1);
            s.world.sleep(end - now);
            for (int batch = 0; batch < 55; batch++) {
                s.submit(s.cluster.settings().windowOf(end), 250);
            }

            assertThat(s.clients.writer().submitAt(end - 1).accepts(end - 1))
                    .as("the queued record is accepted")
                    .isTrue();
        });
    }
}
