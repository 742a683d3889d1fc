package dev.windlass.kafka.source.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.delivery.TimeBounds.BackedUp;
import dev.windlass.kafka.source.log.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeBoundsTest {
    @Test
    void aSecondRestoreKeepsTheCeilingsOfRecordsThatTheFirstReplayHadNotReached() {
        TimeBounds inherited = TimeBounds.UNKNOWN.under(List.of(ceiling(10, 2_000), ceiling(30, 5_000)));

        TimeBounds bounds = inherited.under(List.of(ceiling(20, 3_000)));

        assertThat(bounds.ceilings()).containsExactly(ceiling(20, 3_000), ceiling(30, 5_000));
        assertThat(bounds.of(25, 0, 9_000)).isEqualTo(Long.MAX_VALUE);
    }

    private static BackedUp ceiling(long offset, long time) {
        return new BackedUp(new Position(offset, 0), time);
    }
}
