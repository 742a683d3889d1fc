package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.closing.Delays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastedTimeTest {
    /** A first start with a wrong clock has renewed the lease, and left the delays as that release wrote them. */
    @Test
    void theLastRunOfAnEarlierReleaseIsNotTakenFromTheLease() {
        var saved = new Delays.Saved(
                0,
                5_000,
                0,
                List.of(),
                List.of(),
                List.of(),
                Delays.Saved.beginningAt(0).queues(),
                List.of());

        assertThat(LastedTime.lastRunOf(saved, 9_000_000)).isEqualTo(5_000);
    }
}
