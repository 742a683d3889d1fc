package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.simulation.world.Machine;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Neither a watermark nor a hold moves back, so one that is over a year past the present and all input is refused. */
class FarWatermarkTest {
    private static final long NOW = Machine.START_MILLIS;
    private static final long DAY = 86_400_000;

    private final Scenario s = new Scenario(1);

    @Test
    void aWatermarkInMicrosecondsClosesNothing() {
        s.run(() -> {
            s.submit(0, 5);
            s.clients.publish(0);

            assertRefused(() -> s.cluster.engine(1).advanceWatermark(NOW * 1_000));
            assertRefused(() -> s.cluster.engine(1).advanceWatermark(Long.MAX_VALUE));

            assertThat(s.submit(1, 5).accepts(s.windowMillis)).isTrue();
            s.clients.verify(2);
        });
    }

    @Test
    void theWatermarkDoesNotMoveItsOwnLimit() {
        s.run(() -> {
            s.clients.writer().advanceWatermark(NOW + 365 * DAY);

            assertRefused(() -> s.cluster.engine(1).advanceWatermark(NOW + 367 * DAY));
        });
    }

    @Test
    void acceptedInputMovesTheLimitWhetherItsWindowIsOpenOrLongExpired() {
        s.windowMillis = (int) DAY;
        s.futureWindows = 100_000;
        s.keptWindows = 2;
        long window = NOW / DAY + 10_000;
        s.run(() -> {
            s.submit(window, 5);
            assertRefused(() -> s.cluster.engine(1).advanceWatermark((window + 368) * DAY));
            for (int day = 0; day < 200; day++) {
                s.clients.publish(window + day);
            }
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.awaitHealth();

            s.clients.publish(window + 364);
            assertRefused(() -> s.cluster.engine(1).advanceWatermark((window + 368) * DAY));
        });
    }

    @Test
    void aHoldInMicrosecondsDoesNotSpoilItsName() {
        s.run(() -> assertRefused(() -> s.cluster.engine(1).hold("feed", NOW * 1_000, Duration.ofMinutes(1))));
    }

    @Test
    void theWallClockDoesNotStartBehindTheWatermark() {
        s.run(() -> {
            s.clients.writer().advanceWatermark(NOW + 20_000);
            s.clients.writer().useWallClock();

            assertThat(s.world.millis()).isGreaterThan(19_000);
        });
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(EngineException.class).hasMessageContaining("more than a year");
    }
}
