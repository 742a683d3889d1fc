package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
    @Test
    void onlyAReadingOfAmpleRoomIsUsedAgainAndOnlyForAMoment() {
        AtomicLong free = new AtomicLong(DiskSpace.Gauge.AMPLE_BYTES);
        AtomicLong nanos = new AtomicLong();
        DiskSpace.Gauge gauge = new DiskSpace.Gauge(free::get, nanos::get);
        assertThat(gauge.getAsLong()).isEqualTo(DiskSpace.Gauge.AMPLE_BYTES);

        free.set(5);
        assertThat(gauge.getAsLong()).isEqualTo(DiskSpace.Gauge.AMPLE_BYTES);
        nanos.set(DiskSpace.Gauge.LIFE_NANOS);
        assertThat(gauge.getAsLong()).isEqualTo(5);
        free.set(4);
        assertThat(gauge.getAsLong()).isEqualTo(4);
    }
}
