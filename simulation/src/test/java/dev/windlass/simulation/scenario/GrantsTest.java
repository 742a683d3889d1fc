package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Background work that would take any amount of time gets most of it, and hardly delays a window that has closed. */
class GrantsTest {
    private static final int MINUTE = 60_000;
    private static final int NEEDED_SUPERSTEPS = 6;

    /** Enough for the needed supersteps of a pass that is running at the close, and for those of the last one. */
    private static final int MOST_MILLIS_AFTER_CLOSE = 2_500;

    private final Scenario s = new Scenario(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongWindowIsPublishedSoonAfterItsClose(boolean isUrgent) {
        EndlessWork job = new EndlessWork(NEEDED_SUPERSTEPS, isUrgent);
        run(job, MINUTE, 50, first -> {
            for (long window = first; window < first + 3; window++) {
                sleepUntil(window * MINUTE + 1_000);
                s.submit(window, 1);
                sleepUntil((window + 1) * MINUTE - 500);
                s.submit(window, 1);
            }
            s.clients.publish(first + 2);

            assertThat(LongStream.range(first, first + 3).map(this::millisAfterClose))
                    .allMatch(millis -> millis < MOST_MILLIS_AFTER_CLOSE);
            assertThat(job.further).isGreaterThan(2L * MINUTE / 100);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 25_000, 30_000, 35_000})
    void aPassEndsWhenItsOverdueWindowCloses(int heldMillis) {
        run(new EndlessWork(NEEDED_SUPERSTEPS, /* isUrgent= */ false), MINUTE, 50, first -> {
            sleepUntil(first * MINUTE + 1_000);
            s.submit(first, 1);
            s.clients.writer().hold("feed", first * MINUTE, Duration.ofMinutes(5));
            sleepUntil((first + 1) * MINUTE + heldMillis);
            s.clients.writer().hold("feed", (first + 3) * MINUTE, Duration.ofMinutes(5));
            s.clients.publish(first);

            assertThat(millisAfterClose(first)).isLessThan(MOST_MILLIS_AFTER_CLOSE);
        });
    }

    @Test
    void aLoadedClusterWithShortWindowsStillGivesItSomeTime() {
        EndlessWork job = new EndlessWork(16, /* isUrgent= */ false);
        run(job, 1_000, 25, first -> {
            LongStream.range(first, first + 30).forEach(window -> s.world.start(() -> s.submit(window, 1)));
            s.clients.publish(first + 29);

            assertThat(job.withTime).isGreaterThan(5 * 30);
        });
    }

    private void run(EndlessWork job, int windowMillis, int delayMillis, LongConsumer fromWindow) {
        s.nodes = 3;
        s.partitions = 3;
        s.clock = ClockMode.WALL;
        s.windowMillis = windowMillis;
        s.grace = Duration.ofMillis(100);
        s.workload = job;
        s.run(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * delayMillis));
            fromWindow.accept((s.clients.watermark().now() + 3_000) / windowMillis + 1);
        });
    }

    private void sleepUntil(long time) {
        s.world.sleep(Math.max(0, time - s.clients.watermark().now()));
    }

    private long millisAfterClose(long window) {
        WindowSummary summary = BackupTest.call(s, node -> node.summary(window, Duration.ZERO));
        return summary.publishedAt() - summary.closedAt();
    }
}
