package dev.windlass.components.contraction.removal;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a retraction before any loop has seen it.
 *
 * @param window the one that ends at its {@code until}
 * @param serial tells it from the others of that window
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
