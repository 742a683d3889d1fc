package dev.windlass.server.links;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.Submission;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;

/** A way to write links in a body. */
public enum Encoding {
    BINARY("application/octet-stream"),

    CSV("text/csv"),
    JSON_LINES("application/x-ndjson");

    private static final int BINARY_LINK_BYTES = 3 * Long.BYTES;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final String mediaType;

    Encoding(String mediaType) {
        this.mediaType = mediaType;
    }

    /** Returns the encoding that a Content-Type header names. Text is always UTF-8, so parameters do not count. */
    public static Optional<Encoding> of(String contentType) {
        String type = contentType.split(";", 2)[0].strip();
        return Arrays.stream(values())
                .filter(encoding -> encoding.mediaType.equalsIgnoreCase(type))
                .findFirst();
    }

    public String mediaType() {
        return mediaType;
    }

    /** Returns a hash of this encoding and a body. It is stored with each verdict, so it must never change. */
    public long fingerprint(byte[] body) {
        return Hashing.xxh3_64(mediaType.hashCode()).hashBytesToLong(body);
    }

    /** Like {@link #decode(byte[], long, LongConsumer)}, with the engine's largest limit. */
    public Batch decode(byte[] body) {
        return decode(body, Submission.MAX_BYTES, _ -> {});
    }

    /**
     * Reads a body, which it may overwrite.
     *
     * @param makeRoom is told how much memory the batch may need in all, before it does
     * @throws Batch.TooLarge as soon as the links take more than {@code maxBytes}
     * @throws IllegalArgumentException if the body as a whole is malformed, with a message that a user can be shown
     */
    public Batch decode(byte[] body, long maxBytes, LongConsumer makeRoom) {
        Batch batch = new Batch(LinkRows.WIDTH, maxBytes, makeRoom);
        switch (this) {
            case BINARY -> readBinary(body, batch);
            case CSV -> new CsvLinks(body, textStart(body)).readInto(batch);
            case JSON_LINES -> JsonLinks.readInto(body, textStart(body), batch);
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

    static int textStart(byte[] body) {
        int length = BYTE_ORDER_MARK.length;
        return Arrays.equals(body, 0, Math.min(length, body.length), BYTE_ORDER_MARK, 0, length) ? length : 0;
    }
}
