package dev.windlass.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PausesTest {
    private final AtomicLong now = new AtomicLong(-5_000_000_000L);
    private final Pauses pauses = new Pauses(now::get);

    @Test
    void requestsFromBeforeAPauseAndFromJustAfterItAreSuspect() {
        long before = now.addAndGet(Pauses.LEAST.toNanos() - 1);
        assertThat(pauses.mayHaveHeld(before)).isFalse();

        long woke = now.addAndGet(Pauses.LEAST.toNanos());

        assertThat(pauses.mayHaveHeld(before)).isTrue();
        assertThat(pauses.mayHaveHeld(woke)).isTrue();
        assertThat(pauses.mayHaveHeld(now.addAndGet(Pauses.CATCH_UP.toNanos()))).isFalse();
    }
}
