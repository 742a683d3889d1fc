package dev.windlass.service.endpoints;

import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the largest ring's size in a recent window, for the status and the metrics. Finding it asks every partition, but the status
 * and the metrics must answer even when partitions do not. So it is measured on a thread of its own, only when somebody asks, and
 * for a small part of the time.
 */
final class LargestRing {
    /** Callers wait at most this long after a measurement has begun, and then use the previous result. */
    private static final Duration SHORT_WAIT = Duration.ofMillis(150);

    /**
     * They wait this long if that result is old or missing, as on a node that is rarely asked. That does not hold after a failed
     * measurement, so a cluster that cannot be read still gives its status at once.
     */
    private static final Duration LONG_WAIT = Duration.ofSeconds(2);

    private static final long OLD_AFTER_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The pause after a measurement is this many times as long as the measurement took, up to the maximum below. */
    private static final int PAUSE_FACTOR = 20;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongFunction<Sample> measurer;
    private final LongSupplier nanoClock;
    private final Duration longWait;
    private @Nullable Sample latest;
    private boolean isMeasuring;
    private boolean hasFailed;
    private long endedAtNanos;
    private long pauseNanos;

    /** Completes when the running measurement ends, or callers have waited long enough for it. */
    private CompletableFuture<Boolean> waited = CompletableFuture.completedFuture(true);

    /** One measurement. {@code share} is the ring's fraction of all accounts in that window. */
    record Sample(long window, long size, double share) {}

    LargestRing(LongFunction<RingReader> readers) {
        this(window -> sampleOf(window, readers.apply(window)), System::nanoTime, LONG_WAIT);
    }

    LargestRing(LongFunction<Sample> measurer, LongSupplier nanoClock, Duration longWait) {
        this.measurer = measurer;
        this.nanoClock = nanoClock;
        this.longWait = longWait;
        this.endedAtNanos = nanoClock.getAsLong();
    }

    private static Sample sampleOf(long window, RingReader reader) {
        long size = reader.top(RingReader.Order.SIZE, 1, Long.MAX_VALUE).stream()
                .mapToLong(RingReader.Ring::size)
                .sum();
        return new Sample(window, size, (double) size / Math.max(1, reader.accounts()));
    }

    Optional<Sample> recent(long published) {
        var _ = measureIfDue(published).join();
        synchronized (this) {
            return Optional.ofNullable(latest);
        }
    }

    private synchronized CompletableFuture<Boolean> measureIfDue(long published) {
        long ageNanos = nanoClock.getAsLong() - endedAtNanos;
        if (!isMeasuring && (latest == null || latest.window < published) && ageNanos >= pauseNanos) {
            Thread.ofPlatform().daemon().name("largest-ring").start(() -> measure(published));
            isMeasuring = true;
            Duration wait = !hasFailed && (latest == null || ageNanos > OLD_AFTER_NANOS) ? longWait : SHORT_WAIT;
            waited = new CompletableFuture<Boolean>().completeOnTimeout(false, wait.toMillis(), TimeUnit.MILLISECONDS);
        }
        return waited;
    }

    private void measure(long window) {
        long startNanos = nanoClock.getAsLong();
        Sample found = null;
        try {
            found = measurer.apply(window);
        } catch (EngineException _) {
            // Keep the previous sample. It names its own window, and so is still true.
        } finally {
            end(found, nanoClock.getAsLong() - startNanos);
        }
    }

    private synchronized void end(@Nullable Sample found, long tookNanos) {
        latest = found == null ? latest : found;
        hasFailed = found == null;
        endedAtNanos = nanoClock.getAsLong();
        pauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * tookNanos);
        isMeasuring = false;
        waited.complete(true);
    }
}
