package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.world.NodeProcess;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window waits for the requests that a silent node may hold, but only so long. */
class StuckRequestTest {
    private static final int WINDOW_MILLIS = 20_000;

    private final Scenario s = new Scenario(1);

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "5,false", "0,true", "1,true", "5,true"})
    void aClientThatSitsOutAPauseOf8SecondsIsNotLate(int graceSeconds, boolean ofCoordinator) {
        run(graceSeconds, () -> {
            NodeProcess victim = pauseBeforeAWindowsEnd(100, ofCoordinator);
            long time = s.clients.watermark().now();
            s.world.sleep(8_000);
            victim.resume();
            // The node answers 503 at first, and tells the client to wait a second.
            s.world.sleep(1_000);

            assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
            s.clients.verify(1);
        });
    }

    @ParameterizedTest
    @CsvSource({"100,false", "100,true", "12000,false", "12000,true"})
    void aNodeThatNeverReturnsHoldsAWindowForOneRetry(int beforeEndMillis, boolean ofCoordinator) {
        run(5, () -> {
            pauseBeforeAWindowsEnd(beforeEndMillis, ofCoordinator);
            long window = s.clients.watermark().now() / WINDOW_MILLIS;
            long dueAt = (window + 1) * WINDOW_MILLIS + s.grace.toMillis();
            int witness = s.nodes - 1;
            s.await("publish", () -> s.clients.reader().latest(witness).orElse(0L) >= window);

            assertThat(s.clients.watermark().now() - dueAt).isBetween(6_000L, 6_750L);
        });
    }

    /** The client tries every 6 s. Its fourth try begins just before the power returns, and then takes its whole time-out. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aClientThatHangsAsAllNodesReturnFromAPowerCutIsNotLate(int graceSeconds) {
        run(graceSeconds, () -> {
            s.world.sleep(2 * WINDOW_MILLIS - s.clients.watermark().now() % WINDOW_MILLIS - 1_000);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 18_100));
            long time = s.clients.watermark().now();

            assertThat(s.clients.newSlowestWriter().submitAt(time).accepts(time))
                    .isTrue();
            s.clients.verify(1);
        });
    }

    private void run(int graceSeconds, Runnable script) {
        s.clock = ClockMode.WALL;
        s.windowMillis = WINDOW_MILLIS;
        s.grace = Duration.ofSeconds(graceSeconds);
        s.run(script);
    }

    private NodeProcess pauseBeforeAWindowsEnd(int millis, boolean coordinator) {
        s.world.sleep(2 * WINDOW_MILLIS - s.clients.watermark().now() % WINDOW_MILLIS - millis);
        NodeProcess victim = s.cluster.process(s.clients.status().coordinator() + (coordinator ? 0 : 1));
        victim.pause();
        return victim;
    }
}
