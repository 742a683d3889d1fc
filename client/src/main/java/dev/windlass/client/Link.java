package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * A link between two accounts. An id has 1 to 128 bytes of UTF-8, and a kind has up to 64.
 *
 * @param time milliseconds since 1970
 */
public record Link(
        String src, String dst, long time, @Nullable String kind) {
    private static final int MAX_ID_BYTES = 128;
    private static final int MAX_KIND_BYTES = 64;

    /** Throws {@link IllegalArgumentException} if an id or the kind has a length out of range. */
    public Link {
        checkLength("src", src, 1, MAX_ID_BYTES);
        checkLength("dst", dst, 1, MAX_ID_BYTES);
        if (kind != null) {
            checkLength("kind", kind, 0, MAX_KIND_BYTES);
        }
    }

    public Link(String src, String dst, long time) {
        this(src, dst, time, null);
    }

    private static void checkLength(String name, String text, int minBytes, int maxBytes) {
        // A char takes at most three bytes, so most texts need not be encoded to know that they fit.
        if (text.length() < minBytes || (text.length() > maxBytes / 3 && text.getBytes(UTF_8).length > maxBytes)) {
            throw new IllegalArgumentException(
                    "%s must have %d to %d bytes of UTF-8".formatted(name, minBytes, maxBytes));
        }
    }
}
