package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Allowances;
import dev.windlass.engine.ClockMode;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangingGraceTest {
    private static final int WINDOWS = 60;

    @Test
    void windowsCloseThoughTheGraceChangesBetweenAnyTwoReads() {
        Scenario s = new Scenario(1);
        Random random = new Random(1);
        s.clock = ClockMode.WALL;
        s.run(() -> {
            // The clients go on checking that no window closes before the shortest grace.
            Allowances least = s.cluster.settings().allowances().get();
            s.cluster.setAllowances(() -> {
                Duration grace = least.grace().plusSeconds(random.nextInt(3));
                return new Allowances(grace, least.futureWindows(), least.maxSupersteps(), least.kept());
            });
            s.cluster.nodes().forEach(s.cluster::crash);
            s.cluster.nodes().forEach(s.cluster::start);
            s.clients.awaitHealth();

            for (int i = 0; i < WINDOWS; i++) {
                long time = s.clients.watermark().now();
                assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
                s.world.sleep(Scenario.WINDOW_MILLIS);
            }
            long last = s.cluster.settings().windowOf(s.clients.watermark().now());
            s.clients.publish(last);
        });
    }
}
