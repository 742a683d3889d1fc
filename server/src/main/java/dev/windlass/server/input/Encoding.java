package dev.windlass.server.input;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Optional;

/** A way to write links or records in a body. */
public enum Encoding {
    BINARY("application/octet-stream"),

    CSV("text/csv"),
    JSON_LINES("application/x-ndjson");

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final String mediaType;

    Encoding(String mediaType) {
        this.mediaType = mediaType;
    }

    /** Returns the encoding that a Content-Type header names. Text is always UTF-8, so parameters do not count. */
    public static Optional<Encoding> of(String contentType) {
        String type = contentType.split(";", 2)[0].strip();
        for (Encoding encoding : values()) {
            if (encoding.mediaType.equalsIgnoreCase(type)) {
                return Optional.of(encoding);
            }
        }
        return Optional.empty();
    }

    public String mediaType() {
        return mediaType;
    }

    /** Returns a hash of this encoding and a body. It is stored with each verdict, so it must never change. */
    public long fingerprint(byte[] body) {
        return Hashing.xxh3_64(mediaType.hashCode()).hashBytesToLong(body);
    }

    /** Returns where a text begins, after any byte order mark. */
    public static int textStart(byte[] body) {
        int length = BYTE_ORDER_MARK.length;
        return Arrays.equals(body, 0, Math.min(length, body.length), BYTE_ORDER_MARK, 0, length) ? length : 0;
    }
}
