package dev.windlass.cli.remote.ingest.counting;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RefreshedValueTest {
    @Test
    void aSlowReadIsNotRepeatedAtOnce() {
        AtomicLong seconds = new AtomicLong();
        RefreshedValue<Long> readAt =
                new RefreshedValue<>(0L, () -> seconds.addAndGet(3), () -> SECONDS.toNanos(seconds.get()));
        assertThat(readAt.get()).isZero();

        seconds.set(1);
        assertThat(readAt.get()).isEqualTo(4);
        seconds.set(33);
        assertThat(readAt.get()).isEqualTo(4);
        seconds.set(34);
        assertThat(readAt.get()).isEqualTo(37);
    }
}
