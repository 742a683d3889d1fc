package dev.windlass.text;

/** Shows a user's text inside a message. */
public final class Excerpts {
    private static final int MAX_CODE_POINTS = 40;

    private Excerpts() {}

    /** Returns the start of the text in quotes, with control characters replaced so that no terminal obeys them. */
    public static String quote(String text) {
        StringBuilder excerpt = new StringBuilder("'");
        text.codePoints()
                .limit(MAX_CODE_POINTS)
                .map(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE ? '?' : c)
                .forEach(excerpt::appendCodePoint);
        return excerpt.append(excerpt.length() <= text.length() ? "...'" : "'").toString();
    }
}
