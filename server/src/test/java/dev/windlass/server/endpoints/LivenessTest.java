package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private final AtomicLong nanos = new AtomicLong();
    private CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);
    private final Liveness liveness = new Liveness(() -> turn, nanos::get);

    @Test
    void aLongTimeBetweenTwoCallsIsNoHang() {
        assertThat(liveness.isLive()).isTrue();
        nanos.addAndGet(10 * Liveness.LONGEST_WAIT.toNanos());

        assertThat(liveness.isLive()).isTrue();
    }

    @Test
    void anEngineThatGivesNoTurnForAMinuteHangsUntilItDoes() {
        turn = new CompletableFuture<>();
        assertThat(liveness.isLive()).isTrue();
        nanos.addAndGet(Liveness.LONGEST_WAIT.toNanos() - 1);
        assertThat(liveness.isLive()).isTrue();
        nanos.incrementAndGet();
        assertThat(liveness.isLive()).isFalse();

        turn.complete(true);
        assertThat(liveness.isLive()).isTrue();
    }
}
