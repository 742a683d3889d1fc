package dev.windlass.service.endpoints;

import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the largest ring's size in a recent window, for the status and the metrics. Finding it asks every partition, but the status
 * and the metrics must answer even when partitions do not. So it is measured on a thread of its own, only when somebody asks, and
 * for a small part of the time.
 */
final class LargestRing {
    /** Callers wait at most this long after a measurement has begun, and then use the previous result. */
    private static final long WAIT_MILLIS = 150;

    /** The pause after a measurement is this many times as long as the measurement took, up to the maximum below. */
    private static final int PAUSE_FACTOR = 20;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongFunction<RingReader> readers;
    private @Nullable Sample latest;
    private boolean isMeasuring;
    private long nextAtNanos = System.nanoTime();

    /** Completes when the running measurement ends, or {@link #WAIT_MILLIS} after it began. */
    private CompletableFuture<Boolean> waited = CompletableFuture.completedFuture(true);

    /** One measurement. {@code share} is the ring's fraction of all accounts in that window. */
    record Sample(long window, long size, double share) {}

    LargestRing(LongFunction<RingReader> readers) {
        this.readers = readers;
    }

    Optional<Sample> recent(long published) {
        var _ = measureIfDue(published).join();
        synchronized (this) {
            return Optional.ofNullable(latest);
        }
    }

    private synchronized CompletableFuture<Boolean> measureIfDue(long published) {
        if (!isMeasuring && (latest == null || latest.window < published) && System.nanoTime() - nextAtNanos >= 0) {
            Thread.ofPlatform().daemon().name("largest-ring").start(() -> measure(published));
            isMeasuring = true;
            waited = new CompletableFuture<Boolean>().completeOnTimeout(false, WAIT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return waited;
    }

    private void measure(long window) {
        long startNanos = System.nanoTime();
        Sample found = null;
        try {
            RingReader reader = readers.apply(window);
            long size = reader.top(RingReader.Order.SIZE, 1, Long.MAX_VALUE).stream()
                    .mapToLong(RingReader.Ring::size)
                    .sum();
            found = new Sample(window, size, (double) size / Math.max(1, reader.accounts()));
        } catch (EngineException _) {
            // Keep the previous sample. It names its own window, and so is still true.
        } finally {
            end(found, System.nanoTime() - startNanos);
        }
    }

    private synchronized void end(@Nullable Sample found, long tookNanos) {
        latest = found == null ? latest : found;
        nextAtNanos = System.nanoTime() + Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * tookNanos);
        isMeasuring = false;
        waited.complete(true);
    }
}
