package dev.windlass.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FarewellTest {
    /** The engine sleeps on such timers, and the limit of a handover is one of them. */
    @Test
    void timersFireWhileANodeWaitsForItsHandover() {
        CompletableFuture<String> timer = new CompletableFuture<>();
        try {
            CompletableFuture<String> handover = CompletableFuture.supplyAsync(
                    () -> timer.completeOnTimeout("fired", 1, TimeUnit.MILLISECONDS)
                            .join(),
                    new Farewell());

            assertThat(handover).succeedsWithin(Duration.ofMinutes(1)).isEqualTo("fired");
        } finally {
            timer.cancel(false);
        }
    }
}
