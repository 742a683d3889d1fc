package dev.windlass.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;

/** Reads a request's body within limits on size, time and memory. */
final class Bodies {
    static final int MAX_BYTES = 16 << 20;
    static final Duration MAX_TIME = Duration.ofSeconds(60);

    /** Memory follows the bytes that have arrived, so a sender that stalls after its headers holds next to none. */
    private static final int FIRST_CAPACITY = 32 << 10;

    private static final int GROWTH_FACTOR = 16;

    private Bodies() {}

    /**
     * Returns the body, which is counted in {@code room}. That has space for as much again, for what it decodes to.
     *
     * @param affordableBytes a limit that follows from the heap, and counts if it is below {@link #MAX_BYTES}
     */
    static byte[] read(Request request, long affordableBytes, CallRoom room) {
        int maxBytes = (int) Math.min(MAX_BYTES, affordableBytes);
        String coding = request.getHeaders().get(HttpHeader.CONTENT_ENCODING);
        if (coding != null && !coding.equalsIgnoreCase("identity")) {
            throw new Problem(HttpStatus.UNSUPPORTED_MEDIA_TYPE_415, "Send the body without a Content-Encoding");
        }
        if (request.getLength() > maxBytes) {
            throw tooLarge(maxBytes);
        }
        int limit = request.getLength() < 0 ? maxBytes : (int) request.getLength();
        // Closing the stream early would fail the request, and the refusal with it.
        InputStream in = Content.Source.asInputStream(request);
        byte[] body = {};
        int size = 0;
        try {
            while (size < limit) {
                if (size == body.length) {
                    int capacity = Math.min(limit, Math.max(FIRST_CAPACITY, size * GROWTH_FACTOR));
                    body = resized(body, capacity, room);
                }
                int count = in.read(body, size, body.length - size);
                if (count < 0) {
                    return resized(body, size, room);
                }
                size += count;
                if (System.nanoTime() - request.getHeadersNanoTime() > MAX_TIME.toNanos()) {
                    throw tooSlow();
                }
            }
            if (in.read() >= 0) {
                throw tooLarge(maxBytes);
            }
            return body;
        } catch (IOException | RuntimeException e) {
            throw explain(e, size);
        }
    }

    private static byte[] resized(byte[] body, int size, CallRoom room) {
        long bytes = room.account().sizeOfArray(size);
        room.expect(Math.max(bytes, 2 * bytes - room.account().sizeOfArray(body.length)));
        byte[] resized = Arrays.copyOf(body, size);
        room.take(bytes - room.account().sizeOfArray(body.length));
        return resized;
    }

    private static Problem explain(Exception failure, int size) {
        if (failure instanceof Problem problem) {
            return problem;
        }
        if (failure.getCause() instanceof TimeoutException) {
            return tooSlow();
        }
        return Problem.badRequest("The body is cut short, or its chunks are malformed, after " + size + " bytes");
    }

    private static Problem tooLarge(int maxBytes) {
        String limit = maxBytes == MAX_BYTES
                ? (MAX_BYTES >> 20) + " MiB"
                : maxBytes + " bytes that this node's heap sets: send it in parts, or give the node more --memory";
        return new Problem(HttpStatus.PAYLOAD_TOO_LARGE_413, "The body is larger than the limit of " + limit).closing();
    }

    private static Problem tooSlow() {
        return new Problem(
                        HttpStatus.REQUEST_TIMEOUT_408,
                        "The body did not arrive within " + MAX_TIME.toSeconds() + " seconds")
                .closing();
    }
}
