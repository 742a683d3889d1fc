package dev.windlass.server.http;

import org.eclipse.jetty.http.HttpStatus;

/**
 * Bounds the threads and memory that one kind of request may hold, so that no kind starves another. Past either bound
 * a request is refused at once. Nothing queues.
 */
public final class Lane {
    private final String kind;
    private final int maxRequests;
    private final long maxBytes;
    private final Runnable onRefusal;
    private int requests;
    private long bytes;

    /** Creates a lane for a {@code kind} of requests, which is named in the plural. */
    public Lane(String kind, int maxRequests, long maxBytes) {
        this(kind, maxRequests, maxBytes, () -> {});
    }

    /** Creates a lane that reports each refusal. {@code onRefusal} must not block. */
    public Lane(String kind, int maxRequests, long maxBytes, Runnable onRefusal) {
        this.onRefusal = onRefusal;
        this.kind = kind;
        this.maxRequests = maxRequests;
        this.maxBytes = maxBytes;
    }

    int maxRequests() {
        return maxRequests;
    }

    synchronized Pass enter() {
        if (requests == maxRequests) {
            throw refusal("This node is already serving its limit of %d %s".formatted(maxRequests, kind));
        }
        requests++;
        return new Pass();
    }

    private Problem refusal(String detail) {
        onRefusal.run();
        return new Problem(HttpStatus.TOO_MANY_REQUESTS_429, detail);
    }

    /** One request's place in the lane. */
    final class Pass implements AutoCloseable {
        private long heldBytes;

        /** A request that is alone always gets its memory, so that a small heap refuses no legal request for ever. */
        void reserve(long moreBytes) {
            synchronized (Lane.this) {
                if (bytes + moreBytes > maxBytes && bytes > heldBytes) {
                    throw refusal("The %d MiB that this node keeps for %s are in use".formatted(maxBytes >> 20, kind));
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
