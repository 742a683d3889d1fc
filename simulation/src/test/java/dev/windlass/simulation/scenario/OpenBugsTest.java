package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
}
