package dev.windlass.service.links;

import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.Submission;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;

/** Reads the links in the body of a request. */
public final class LinkBodies {
    private static final int BINARY_LINK_BYTES = 3 * Long.BYTES;

    private LinkBodies() {}

    /** Like {@link #decode(Encoding, byte[], long, LongConsumer)}, with the engine's largest limit. */
    public static Batch decode(Encoding encoding, byte[] body) {
        return decode(encoding, body, Submission.MAX_BYTES, _ -> {});
    }

    /**
     * Reads a body, which it may overwrite.
     *
     * @param makeRoom is told how much memory the batch may need in all, before it does
     * @throws Batch.TooLarge as soon as the links take more than {@code maxBytes}
     * @throws IllegalArgumentException if the body as a whole is malformed, with a message that a user can be shown
     */
    public static Batch decode(Encoding encoding, byte[] body, long maxBytes, LongConsumer makeRoom) {
        Batch batch = new Batch(LinkRows.WIDTH, maxBytes, makeRoom);
        switch (encoding) {
            case BINARY -> readBinary(body, batch);
            case CSV -> new CsvLinks(body, Encoding.textStart(body)).readInto(batch);
            case JSON_LINES -> new JsonLines(body, batch).readFrom(Encoding.textStart(body));
        }
        return batch;
    }

    private static void readBinary(byte[] body, Batch batch) {
        if (body.length % BINARY_LINK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "The body is cut: a link takes %d bytes, and %d is not a multiple of that"
                            .formatted(BINARY_LINK_BYTES, body.length));
        }
        batch.reserve(body.length / BINARY_LINK_BYTES);
        ByteBuffer in = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < body.length; at += BINARY_LINK_BYTES) {
            LinkRows.add(batch.rows(), in.getLong(at), in.getLong(at + Long.BYTES), in.getLong(at + 2 * Long.BYTES));
            batch.requireWithinLimit();
        }
    }
}
