package dev.windlass.server.text;

import java.time.DateTimeException;
import java.time.Instant;

/** Times written as milliseconds since 1970, or in RFC 3339. */
public final class Times {
    private Times() {}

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
