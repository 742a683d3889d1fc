package dev.windlass.traffic;

import java.util.HexFormat;

/** Maps an account's dense index to its 64-bit id and back, and spells an id as text. */
public record Ids(Order order, long seed) {
    private static final String TEXT_PREFIX = "acc:";

    /** How ids compare as indexes rise. */
    public enum Order {
        /** Spread over all 64-bit values, half of them negative. */
        SCATTERED,
        ASCENDING,
        DESCENDING
    }

    public long id(long index) {
        return switch (order) {
            case SCATTERED -> Scramble.apply(index ^ Scramble.draw(seed, 0));
            case ASCENDING -> index;
            case DESCENDING -> Long.MAX_VALUE - index;
        };
    }

    public long index(long id) {
        return switch (order) {
            case SCATTERED -> Scramble.invert(id) ^ Scramble.draw(seed, 0);
            case ASCENDING -> id;
            case DESCENDING -> Long.MAX_VALUE - id;
        };
    }

    /** Spells an id in 20 bytes. Texts sort as their ids do, so labels are the same accounts in either spelling. */
    public static String text(long id) {
        return TEXT_PREFIX + HexFormat.of().toHexDigits(id ^ Long.MIN_VALUE);
    }

    /** Reverses {@link #text}, and throws {@link IllegalArgumentException} for anything that it would not write. */
    public static long parseText(String text) {
        if (text.length() != TEXT_PREFIX.length() + 2 * Long.BYTES || !text.startsWith(TEXT_PREFIX)) {
            throw new IllegalArgumentException("not a generated id: " + text);
        }
        return HexFormat.fromHexDigitsToLong(text, TEXT_PREFIX.length(), text.length()) ^ Long.MIN_VALUE;
    }
}
