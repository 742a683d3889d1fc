package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Urgent work gets the time that one-second windows do not need, even where they have none to spare, and makes them late by only a
 * bounded amount.
 */
class UrgentWorkTest {
    private static final int WINDOWS = 30;
    private static final int DELAY_MILLIS = 25;

    @Test
    void itGetsTheRestOfEachWindowOfALoadedCluster() {
        EndlessWork usual = new EndlessWork(20, /* isUrgent= */ false);
        EndlessWork urgent = new EndlessWork(20, /* isUrgent= */ true);

        long usualLag = worstLagWith(usual);
        long urgentLag = worstLagWith(urgent);

        assertThat(usual.further).isLessThan(WINDOWS);
        assertThat(urgent.further).isGreaterThan(6L * WINDOWS);
        assertThat(usualLag).isLessThan(1_500);
        assertThat(urgentLag).isLessThan(2_500);
    }

    @Test
    void itGetsAShareOfEachWindowOfAClusterThatFallsBehind() {
        EndlessWork usual = new EndlessWork(60, /* isUrgent= */ false);
        EndlessWork urgent = new EndlessWork(60, /* isUrgent= */ true);

        long usualLag = worstLagWith(usual);
        long urgentLag = worstLagWith(urgent);

        assertThat(urgent.withTime).isGreaterThan(Math.max(10L * WINDOWS, usual.withTime * 3 / 2));
        assertThat(urgentLag).isLessThan(usualLag + 2_500);
    }

    private static long worstLagWith(EndlessWork job) {
        Scenario s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 3;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ofMillis(100);
        s.workload = job;
        long[] worst = {0};
        s.run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * DELAY_MILLIS));
            long first = s.clients.watermark().now() / s.windowMillis + 3;
            LongStream.range(first, first + WINDOWS).forEach(window -> s.world.start(() -> s.submit(window, 1)));
            s.clients.publish(first + WINDOWS - 1);
            worst[0] = LongStream.range(first, first + WINDOWS)
                    .mapToObj(window -> BackupTest.call(s, node -> node.summary(window, Duration.ZERO)))
                    .mapToLong(each -> each.publishedAt() - each.dueAt())
                    .max()
                    .orElseThrow();
        });
        return worst[0];
    }
}
