package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node that reports to its coordinator may still have to send its clients elsewhere. */
class TurnedAwayTest {
    private final Scenario s = new Scenario(1);

    @Test
    void aWindowWaitsForTheRetryOfABatchThatWasTurnedAwayAtTheLastMoment() {
        s.clock = ClockMode.WALL;
        s.windowMillis = 10_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            s.world.sleep(60_000);
            long now = s.clients.watermark().now();
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now) + 1);
            s.world.sleep(end + 4_900 - now);
            Rows records = new Rows(s.cluster.plan().inputWidth());
            records.set(records.add(), 0, end - 1);

            try (BatchArrival arrival = s.cluster.engine(1).expectBatch("key")) {
                arrival.noteRead(records);
                EngineException refusal = EngineException.unavailable("Ask another node");
                assertThatThrownBy(() -> arrival.turnAway(refusal)).hasMessage(refusal.getMessage());
            }
            s.world.sleep(2_000);

            assertThat(s.clients.writer().submitAt(end - 1).accepts(end - 1)).isTrue();
        });
    }
}
