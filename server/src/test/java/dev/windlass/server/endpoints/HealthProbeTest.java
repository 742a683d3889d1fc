package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HealthProbeTest {
    @Test
    void manyCallersShareOneProbe() {
        AtomicInteger probes = new AtomicInteger();
        AtomicLong nanos = new AtomicLong();
        Health health = new Health(() -> false, () -> probes.incrementAndGet() == 1, nanos::get);

        assertThat(health.serves()).isTrue();
        nanos.addAndGet(Health.MAX_AGE.toNanos() - 1);
        assertThat(health.serves()).isTrue();
        nanos.incrementAndGet();
        assertThat(health.serves()).isFalse();
        assertThat(probes).hasValue(2);
    }
}
