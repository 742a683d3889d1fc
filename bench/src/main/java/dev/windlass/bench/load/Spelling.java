package dev.windlass.bench.load;

import dev.windlass.traffic.Ids;
import dev.windlass.traffic.Scramble;
import java.util.HexFormat;

/** How account ids are written. Each spelling sorts as the ids do, so labels are the same accounts in all. */
public enum Spelling {
    INTEGER,
    TEXT,
    UUID,
    SHA256;

    private static final HexFormat HEX = HexFormat.of();

    public String spell(long id) {
        // What follows the id is as random as in a real one, so that it cannot be packed.
        return switch (this) {
            case INTEGER -> Long.toString(id);
            case TEXT -> Ids.text(id);
            case UUID -> new java.util.UUID(id ^ Long.MIN_VALUE, Scramble.draw(id, 0)).toString();
            case SHA256 ->
                HEX.toHexDigits(id ^ Long.MIN_VALUE)
                        + HEX.toHexDigits(Scramble.draw(id, 0))
                        + HEX.toHexDigits(Scramble.draw(id, 1))
                        + HEX.toHexDigits(Scramble.draw(id, 2));
        };
    }

    /** Throws {@link IllegalArgumentException} if the text is no id in this spelling. */
    public long parse(String text) {
        return switch (this) {
            case INTEGER -> Long.parseLong(text);
            case TEXT -> Ids.parseText(text);
            case UUID, SHA256 -> parseLeadingDigits(text);
        };
    }

    private long parseLeadingDigits(String text) {
        String digits = text.replace("-", "");
        long id = HexFormat.fromHexDigitsToLong(digits, 0, Math.min(digits.length(), 2 * Long.BYTES)) ^ Long.MIN_VALUE;
        if (!spell(id).equals(text)) {
            throw new IllegalArgumentException("not a generated id: " + text);
        }
        return id;
    }
}
