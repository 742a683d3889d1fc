package dev.windlass.simulation.scenario;

import org.junit.jupiter.api.Test;
import java.util.Set;
import java.time.Duration;
import dev.windlass.simulation.check.Writer;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.ClockMode;
import static org.assertj.core.api.Assertions.assertThat;
/** A batch that has long had its verdict shows no queue in its sender. */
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
            assertThat(summary.publishedAt() - summary.dueAt()).isLessThan(20_000);
        });
    }
}
