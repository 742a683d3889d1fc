package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.simulation.check.Writer;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A sender that keeps coming back to a batch has no queue behind it. */
class RepeatedBatchesTest {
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
