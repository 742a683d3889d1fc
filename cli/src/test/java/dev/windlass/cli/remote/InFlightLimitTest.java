package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InFlightLimitTest {
    @Test
    void slowCallsGoOneAtATimeThoughSmallOnesWereQuick() throws InterruptedException {
        InFlightLimit pace = new InFlightLimit(Integer.MAX_VALUE);
        IntStream.range(0, 64).forEach(_ -> pace.call(50, () -> true));
        AtomicInteger underWay = new AtomicInteger();
        List<Integer> seen = new CopyOnWriteArrayList<>();
        Runnable slowCall = () -> pace.call(2 << 20, () -> {
            seen.add(underWay.incrementAndGet());
            var _ = new CompletableFuture<>()
                    .completeOnTimeout(true, 2_100, TimeUnit.MILLISECONDS)
                    .join();
            return underWay.decrementAndGet();
        });

        for (Thread caller : Stream.generate(() -> Thread.startVirtualThread(slowCall))
                .limit(3)
                .toList()) {
            caller.join();
        }

        assertThat(seen).containsExactly(1, 1, 1);
    }

    /** The batches of a round share the line, so each takes as long as all of them one after another. */
    @ParameterizedTest
    @CsvSource({"10, 32", "300, 6", "1600, 1", "9000, 1"})
    void settlesAtWhatTheLineCarries(long millisPerBatch, int expected) {
        InFlightLimit pace = new InFlightLimit(32);
        int most = 0;
        for (int round = 0; round < 20; round++) {
            int underWay = pace.allowed();
            most = Math.max(most, underWay);
            for (int batch = 0; batch < underWay; batch++) {
                pace.note(Duration.ofMillis(underWay * millisPerBatch), underWay);
            }
        }

        assertThat(pace.allowed()).isGreaterThanOrEqualTo(expected);
        assertThat(most).isLessThanOrEqualTo(Math.min(32, 2 * expected));
    }
}
