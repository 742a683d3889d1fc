package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.engine.EngineException;
import dev.windlass.service.endpoints.LargestRing.Sample;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The long wait lasts a day here, so a test that wrongly meets it does not end. */
class LargestRingTest {
    private final AtomicLong nanos = new AtomicLong();
    private final CountDownLatch testEnded = new CountDownLatch(1);

    /** This takes longer than the short wait, as on a cluster that is being loaded. */
    private volatile LongConsumer measuring = _ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));

    private final LargestRing ring = new LargestRing(
            window -> {
                measuring.accept(window);
                return new Sample(window, 7, 0.5);
            },
            nanos::get,
            Duration.ofDays(1));

    @AfterEach
    void endMeasurements() {
        testEnded.countDown();
    }

    @Test
    void aCallerWaitsWhereTheNodeHasNoFigureOrAnOldOne() {
        assertThat(ring.recent(3).map(Sample::window)).hasValue(3L);

        nanos.addAndGet(Duration.ofMinutes(5).toNanos());

        assertThat(ring.recent(88).map(Sample::window)).hasValue(88L);
    }

    @Test
    void aRecentFigureDoesWhileTheNextIsMeasured() {
        assertThat(ring.recent(3)).isPresent();
        measuring = _ -> Uninterruptibles.awaitUninterruptibly(testEnded);
        nanos.addAndGet(Duration.ofSeconds(15).toNanos());

        assertThat(ring.recent(4).map(Sample::window)).hasValue(3L);
    }

    @Test
    void partitionsThatDidNotAnswerAreNotWaitedForAgain() {
        measuring = _ -> {
            throw EngineException.unavailable("No owner");
        };
        assertThat(ring.recent(3)).isEmpty();
        measuring = _ -> Uninterruptibles.awaitUninterruptibly(testEnded);
        nanos.addAndGet(Duration.ofMinutes(5).toNanos());

        assertThat(ring.recent(4)).isEmpty();
    }
}
