package dev.windlass.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;

/** Reads a request's body within limits on size, pace and memory. */
final class Bodies {
    static final int MAX_BYTES = 16 << 20;

    /**
     * The size of a body's first buffer. Memory grows with the bytes that have arrived, so a slow sender holds
     * little more than it has sent.
     */
    private static final int FIRST_PIECE_BYTES = 32 << 10;

    private static final int LARGEST_PIECE_BYTES = 256 << 10;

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
        List<byte[]> pieces = new ArrayList<>();
        int size = 0;
        try (PacedBody body = new PacedBody(request)) {
            while (body.hasMore()) {
                if (size == limit) {
                    throw tooLarge(maxBytes);
                }
                int length = Math.min(limit - size, Math.clamp(size, FIRST_PIECE_BYTES, LARGEST_PIECE_BYTES));
                room.take(room.account().sizeOfArray(length));
                pieces.add(new byte[length]);
                size += body.fill(pieces.getLast());
            }
        } catch (IOException _) {
            if (MeteredConnection.hasRefused(request)) {
                throw new Problem(HttpStatus.SERVICE_UNAVAILABLE_503, MeteredConnection.NO_ROOM);
            }
            throw Problem.badRequest("The body is cut short, or its chunks are malformed, after " + size + " bytes");
        }
        return joined(pieces, size, room);
    }

    private static byte[] joined(List<byte[]> pieces, int size, CallRoom room) {
        long heldBytes = pieces.stream()
                .mapToLong(piece -> room.account().sizeOfArray(piece.length))
                .sum();
        long bytes = room.account().sizeOfArray(size);
        room.expect(Math.max(bytes, 2 * bytes - heldBytes));
        ByteBuffer whole = ByteBuffer.allocate(size);
        pieces.forEach(piece -> whole.put(piece, 0, Math.min(piece.length, whole.remaining())));
        room.take(bytes - heldBytes);
        return whole.array();
    }

    private static Problem tooLarge(int maxBytes) {
        String limit = maxBytes == MAX_BYTES
                ? (MAX_BYTES >> 20) + " MiB"
                : maxBytes + " bytes that this node's heap sets: send it in parts, or give the node more --memory";
        return new Problem(HttpStatus.PAYLOAD_TOO_LARGE_413, "The body is larger than the limit of " + limit).closing();
    }
}
