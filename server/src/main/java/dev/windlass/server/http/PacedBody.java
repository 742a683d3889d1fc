package dev.windlass.server.http;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a request's body, for as long as they keep coming. A body holds memory and keeps windows open, so it
 * may not stall.
 *
 * <p>Jetty reports a clean end after some cuts, and after it has discarded bytes itself. So an end counts only if
 * the parser has met it on the wire, after just the bytes that were read here.
 */
final class PacedBody implements AutoCloseable {
    static final int LEAST_BYTES_PER_SECOND = 4 << 10;

    /**
     * How far a body may fall behind the least rate that is required. Bytes that came faster earn no more credit
     * than this.
     */
    static final Duration SLACK = Duration.ofSeconds(5);

    /** A wait counts for no more than this, so that a pause of this process is not blamed on the sender. */
    private static final long STEP_NANOS = Duration.ofMillis(250).toNanos();

    private static final long NANOS_PER_BYTE = Duration.ofSeconds(1).toNanos() / LEAST_BYTES_PER_SECOND;

    private final Request request;
    private final Semaphore readable = new Semaphore(0);
    private final Runnable onReadable = Invocable.from(Invocable.InvocationType.NON_BLOCKING, readable::release);
    private long slackNanos = SLACK.toNanos();
    private long receivedBytes;
    private Content.@Nullable Chunk chunk;

    PacedBody(Request request) {
        this.request = request;
    }

    /** Waits for a byte or for the end. An {@link IOException} means that the client has not sent a whole body. */
    boolean hasMore() throws IOException {
        while (chunk == null || (!chunk.hasRemaining() && !chunk.isLast())) {
            close();
            Content.Chunk next = request.read();
            if (next == null) {
                awaitBytes();
            } else if (Content.Chunk.isFailure(next)) {
                if (next.getFailure() instanceof TimeoutException
                        || MeteredConnection.bytesOfWholeBody(request).isPresent()) {
                    throw lostHere();
                }
                throw new IOException(next.getFailure());
            } else {
                chunk = next;
                receivedBytes += next.remaining();
                slackNanos = Math.min(SLACK.toNanos(), slackNanos + next.remaining() * NANOS_PER_BYTE);
                if (next.isLast()) {
                    requireWhole();
                }
            }
        }
        return chunk.hasRemaining();
    }

    /** Fills an array as far as the body goes, and returns how many bytes that were. */
    int fill(byte[] target) throws IOException {
        int size = 0;
        while (size < target.length && hasMore() && chunk != null) {
            size += chunk.get(target, size, target.length - size);
        }
        return size;
    }

    @Override
    public void close() {
        if (chunk != null) {
            chunk.release();
            chunk = null;
        }
    }

    private void requireWhole() throws EOFException {
        long sentBytes = MeteredConnection.bytesOfWholeBody(request).orElseThrow(EOFException::new);
        if (receivedBytes != sentBytes || (request.getLength() >= 0 && receivedBytes != request.getLength())) {
            throw lostHere();
        }
    }

    private static Problem lostHere() {
        return new Problem(HttpStatus.SERVICE_UNAVAILABLE_503, "This node has lost a part of the body: send it again")
                .closing();
    }

    private void awaitBytes() throws InterruptedIOException {
        request.demand(onReadable);
        boolean arrived = false;
        while (!arrived) {
            if (slackNanos <= 0) {
                throw new Problem(
                                HttpStatus.SERVICE_UNAVAILABLE_503,
                                "The body stalled, or arrived at less than %d KiB a second: send it again"
                                        .formatted(LEAST_BYTES_PER_SECOND >> 10))
                        .closing();
            }
            long startNanos = System.nanoTime();
            try {
                arrived = readable.tryAcquire(STEP_NANOS, TimeUnit.NANOSECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
            slackNanos -= Math.min(STEP_NANOS, System.nanoTime() - startNanos);
        }
    }
}
