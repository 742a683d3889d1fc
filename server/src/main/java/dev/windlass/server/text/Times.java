package dev.windlass.server.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.Instant;

/** Times written as milliseconds since 1970, or in RFC 3339. */
public final class Times {
    /** So many digits cannot overflow a long. */
    private static final int SAFE_DIGITS = 18;

    private Times() {}

    /** Does what {@link #parseMillis(String)} does for UTF-8, and makes no object for plain digits. */
    public static long parseMillis(byte[] utf8, int offset, int length) {
        boolean plain = length > 0 && length <= SAFE_DIGITS;
        long millis = 0;
        for (int position = offset; plain && position < offset + length; position++) {
            int digit = utf8[position] - '0';
            plain = digit >= 0 && digit <= 9;
            millis = millis * 10 + digit;
        }
        return plain ? millis : parseMillis(new String(utf8, offset, length, UTF_8));
    }

    /**
     * Returns milliseconds since 1970, rounding down, or throws an {@link IllegalArgumentException} that a user can be
     * shown.
     */
    public static long parseMillis(String text) {
        try {
            // RFC 3339 allows a space in place of the T.
            return text.indexOf(':') < 0
                    ? Long.parseLong(text)
                    : Instant.parse(text.replace(' ', 'T')).toEpochMilli();
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    Excerpts.quote(text)
                            + " is neither whole milliseconds since 1970 nor an RFC 3339 time such as 2026-01-31T12:00:00Z",
                    e);
        }
    }
}
