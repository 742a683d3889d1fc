package dev.windlass.server.http;

import java.time.Duration;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Bounds the threads, the memory and the rate of one kind of request, so that no kind starves another. Past any bound
 * a request is refused at once. Nothing queues.
 */
public final class Lane {
    private static final int CALLS_A_SECOND_PER_PLACE = 100;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final String kind;
    private final int maxRequests;
    private final long maxBytes;
    private final Consumer<String> onRefusal;
    private int requests;
    private long bytes;

    /** When the calls so far would have ended, had they come evenly at the highest rate. It may run a second ahead. */
    private long paidUntilNanos = System.nanoTime();

    /** Creates a lane for a {@code kind} of requests, which is named in the plural. */
    public Lane(String kind, int maxRequests, long maxBytes) {
        this(kind, maxRequests, maxBytes, _ -> {});
    }

    /** Creates a lane that reports each refusal, with the request's idempotency key. {@code onRefusal} must not block. */
    public Lane(String kind, int maxRequests, long maxBytes, Consumer<String> onRefusal) {
        this.onRefusal = onRefusal;
        this.kind = kind;
        this.maxRequests = maxRequests;
        this.maxBytes = maxBytes;
    }

    int maxRequests() {
        return maxRequests;
    }

    /** {@code key} is the request's idempotency key, or empty. */
    synchronized Pass enter(String key) {
        if (requests == maxRequests) {
            throw refusal(key, "This node is already serving its limit of %d %s".formatted(maxRequests, kind));
        }
        long now = System.nanoTime();
        int maxRate = maxRequests * CALLS_A_SECOND_PER_PLACE;
        long aheadNanos = Math.max(0, paidUntilNanos - now) + SECOND_NANOS / maxRate;
        if (aheadNanos > SECOND_NANOS) {
            throw refusal(key, "This node is already serving its limit of %d %s a second".formatted(maxRate, kind));
        }
        paidUntilNanos = now + aheadNanos;
        requests++;
        return new Pass(key);
    }

    private Problem refusal(String key, String detail) {
        onRefusal.accept(key);
        return new Problem(HttpStatus.TOO_MANY_REQUESTS_429, detail);
    }

    /** One request's place in the lane. */
    final class Pass implements AutoCloseable {
        private final String key;
        private long heldBytes;

        private Pass(String key) {
            this.key = key;
        }

        /** A request that is alone always gets its memory, so that a small heap refuses no legal request for ever. */
        void reserve(long moreBytes) {
            synchronized (Lane.this) {
                if (bytes + moreBytes > maxBytes && bytes > heldBytes) {
                    throw refusal(
                            key, "The %d MiB that this node keeps for %s are in use".formatted(maxBytes >> 20, kind));
                }
                bytes += moreBytes;
                heldBytes += moreBytes;
            }
        }

        @Override
        public void close() {
            synchronized (Lane.this) {
                bytes -= heldBytes;
                requests--;
            }
        }
    }
}
