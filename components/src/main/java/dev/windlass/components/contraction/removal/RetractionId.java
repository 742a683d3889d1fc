package dev.windlass.components.contraction.removal;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A retraction's id, which is known as soon as it is accepted.
 *
 * @param window the window that ends at its {@code until}
 * @param serial distinguishes it from the other retractions of that window
 */
public record RetractionId(long window, long serial) {
    private static final Pattern SPELLING = Pattern.compile("r-(0|[1-9][0-9]{0,17})-([0-9a-f]{16})");

    public static Optional<RetractionId> parse(String text) {
        Matcher parts = SPELLING.matcher(text);
        return parts.matches()
                ? Optional.of(
                        new RetractionId(Long.parseLong(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return "r-" + window + "-" + HexFormat.of().toHexDigits(serial);
    }
}
