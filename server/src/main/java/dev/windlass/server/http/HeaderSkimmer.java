package dev.windlass.server.http;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Measures one request's headers as they arrive, and keeps only those that tell whose batch it is. It checks no syntax. */
final class HeaderSkimmer {
    private static final String AUTHORIZATION = "Authorization:";
    private static final String KEY = "Idempotency-Key:";
    private static final String WRITER = Sender.WRITER_HEADER + ":";

    /** The most characters kept of a header's line. It is more than a valid token, key or name needs. */
    private static final int MAX_LINE_CHARS = 256;

    private final StringBuilder line = new StringBuilder();
    private int fields;
    private int bytes;
    private boolean ended;
    private @Nullable String authorization;
    private @Nullable String idempotencyKey;
    private @Nullable String writer;

    /** Looks at a buffer up to the end of the headers, without consuming it, and returns how many bytes that was. */
    int skim(ByteBuffer buffer) {
        int length = 0;
        while (!ended && length < buffer.remaining()) {
            char next = (char) Byte.toUnsignedInt(buffer.get(buffer.position() + length++));
            if (next == '\n') {
                endLine();
            } else if (next != '\r' && line.length() < MAX_LINE_CHARS) {
                line.append(next);
            }
        }
        bytes += length;
        return length;
    }

    int fields() {
        return fields;
    }

    int bytes() {
        return bytes;
    }

    boolean hasEnded() {
        return ended;
    }

    @Nullable
    String authorization() {
        return authorization;
    }

    @Nullable
    String idempotencyKey() {
        return idempotencyKey;
    }

    @Nullable
    String writer() {
        return writer;
    }

    private void endLine() {
        ended = line.isEmpty();
        fields += ended ? 0 : 1;
        String text = line.length() < MAX_LINE_CHARS ? line.toString() : "";
        line.setLength(0);
        // Keep the first value of a repeated header, as the routes do.
        authorization = authorization == null ? valueOf(AUTHORIZATION, text) : authorization;
        idempotencyKey = idempotencyKey == null ? valueOf(KEY, text) : idempotencyKey;
        writer = writer == null ? valueOf(WRITER, text) : writer;
    }

    private static @Nullable String valueOf(String name, String text) {
        return text.regionMatches(true, 0, name, 0, name.length())
                ? text.substring(name.length()).trim()
                : null;
    }
}
