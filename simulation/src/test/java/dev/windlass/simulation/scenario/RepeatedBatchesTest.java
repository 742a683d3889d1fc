package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.WindowSummary;
import dev.windlass.simulation.check.Writer;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A sender that keeps coming back to a batch has no queue behind it. */
class RepeatedBatchesTest {
    /** Each is repeated once, so they look like a queue. */
    @Test
    void repeatsOfEverOtherBatchesAreWaitedForUntilTheBound() {
        Scenario s = new Scenario(1);
        s.nodes = 7;
        s.clock = ClockMode.WALL;
        s.windowMillis = 5_000;
        s.run(() -> {
            s.cluster.process(6).pause();
            s.world.sleep(3_000);
            long time = s.clients.watermark().now();
            Rows records = new Rows(s.cluster.plan().inputWidth());
            s.workload.addRecord(records, time, s.world.random());
            s.cluster.process(1).start(() -> {
                for (int batch = 0; batch < 200; batch++) {
                    var _ = s.cluster.engine(1).submit(new Submission("old-" + batch % 100, 1, records, new byte[0]));
                    s.world.sleep(batch < 100 ? 1 : 1_000);
                }
            });
            s.world.sleep(100_000);

            WindowSummary summary =
                    s.cluster.engine(0).summary(s.cluster.settings().windowOf(time), Duration.ZERO);
            assertThat(summary.publishedAt() - summary.dueAt()).as("the lag").isBetween(84_000L, 85_000L);
        });
    }

    @Test
    void repeatsOfOldBatchesDoNotProlongTheWaitAfterAFailure() {
        Scenario s = new Scenario(1);
        s.nodes = 7;
        s.clock = ClockMode.WALL;
        s.windowMillis = 5_000;
        s.run(() -> {
            Writer client = s.clients.newWriter();
            client.leaveOut(Set.of(6));
            s.cluster.process(6).pause();
            s.world.sleep(3_000);
            long time = s.clients.watermark().now();
            assertThat(client.submitAt(time).accepts(time)).isTrue();
            s.world.start(() -> {
                while (true) {
                    client.repeatAny();
                    s.world.sleep(200);
                }
            });
            s.world.sleep(30_000);
            s.cluster.process(6).resume();

            long window = s.cluster.settings().windowOf(time);
            s.await("publish", () -> s.clients.reader().latest(0).orElse(-1L) >= window);
            WindowSummary summary = s.cluster.engine(0).summary(window, Duration.ZERO);
            assertThat(summary.publishedAt() - summary.dueAt()).as("the lag").isLessThan(20_000);
        });
    }
}
