package dev.windlass.cli.remote;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RenewedTest {
    @Test
    void aSlowReadIsNotRepeatedAtOnce() {
        AtomicLong seconds = new AtomicLong();
        Renewed<Long> readAt = new Renewed<>(0L, () -> seconds.addAndGet(3), () -> SECONDS.toNanos(seconds.get()));
        assertThat(readAt.get()).isZero();

        seconds.set(1);
        assertThat(readAt.get()).isEqualTo(4);
        seconds.set(33);
        assertThat(readAt.get()).isEqualTo(4);
        seconds.set(34);
        assertThat(readAt.get()).isEqualTo(37);
    }
}
