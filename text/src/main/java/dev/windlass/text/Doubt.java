package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Why an id is almost surely an accident. One NULL on many links would join all their accounts, and 7.0 would split account 7 in
 * two. Ids from files, arguments, Kafka records and HTTP are all judged here. No id is ever corrected, since a cluster that accepts
 * such a text has it as an account of its own.
 */
public enum Doubt {
    PLACEHOLDER("is a placeholder"),
    HASHED_PLACEHOLDER("is a placeholder: the hash of an empty or missing value"),
    INVISIBLE("holds an invisible character or a comment"),
    REFORMATTED("is a number that a spreadsheet or data frame has reformatted");

    /** Matches digits grouped in threes, or in the Indian way, as in 12,34,567. */
    private static final String GROUPED = "[1-9][0-9]{0,2}((,[0-9]{2})*,[0-9]{3}|([,.'\u2019\\h][0-9]{3})+)";

    private static final String WITH_EXPONENT = "[0-9]([.,][0-9]+)?[eE]\\+[0-9]+|[0-9]\\.[0-9]+[eE][0-9]+";
    private static final Pattern NUMBER = Pattern.compile("-?(\\p{Sc}\\h?)?(" + GROUPED
            + "([.,]0+)?|[0-9]+[.,]0+)(\\h?\\p{Sc})?|-?(" + WITH_EXPONENT + ")|[\uff10-\uff19]+");

    /**
     * Matches words followed by a number that a spreadsheet may have reformatted. Without a colon the words may not be a prefix, so
     * short numbers pass: Web_2.0 is a name.
     */
    private static final Pattern NUMBER_AFTER_WORDS =
            Pattern.compile("\\p{L}[-_#|\\p{L}]*([0-9]{3,}\\.0|" + WITH_EXPONENT + ")");

    private static final Pattern IP_ADDRESS = Pattern.compile("[0-9]{1,3}(\\.([01][0-9]{2}|2[0-4][0-9]|25[0-5])){3}");
    private static final Pattern ENDS_IN_TIME_OF_DAY = Pattern.compile("[0-9]:[0-5][0-9]:[0-6][0-9][.,][0-9]+$");

    /** A text may have several lines. The joiners are part of some scripts and of emoji. */
    private static final Pattern STRAY =
            Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\r\n\u200c\u200d]]|\\A[\r\n]|[\r\n]\\z|\\s#\\s");

    private final String problem;

    Doubt(String problem) {
        this.problem = problem;
    }

    /** Judges an id, which may have a prefix such as {@code card:}. */
    public static Optional<Doubt> about(String id) {
        byte[] utf8 = id.getBytes(UTF_8);
        return about(utf8, 0, utf8.length);
    }

    /**
     * Like {@link #about(String)}, for UTF-8 bytes. It clears most ids without a regular expression, which would cost more than all
     * other work on a link.
     */
    public static Optional<Doubt> about(byte[] utf8, int offset, int length) {
        if (Placeholders.include(utf8, offset, length)) {
            return Optional.of(PLACEHOLDER);
        }
        if (length >= HashedPlaceholders.SHORTEST && HashedPlaceholders.include(utf8, offset, length)) {
            return Optional.of(HASHED_PLACEHOLDER);
        }
        if (isPrintableAscii(utf8, offset, length) && !endsLikeAReformattedNumber(utf8, offset, length)) {
            return Optional.empty();
        }
        return byPatterns(new String(utf8, offset, length, UTF_8));
    }

    static Optional<Doubt> byPatterns(String id) {
        if (hasInvisiblePart(id)) {
            return Optional.of(INVISIBLE);
        }
        return isReformatted(id) ? Optional.of(REFORMATTED) : Optional.empty();
    }

    private static boolean isPrintableAscii(byte[] utf8, int offset, int length) {
        for (int done = 0; done < length; done += Long.BYTES) {
            long word = ByteWords.at(utf8, offset + done);
            long others = ByteWords.below(word, '!') | ByteWords.notAscii(word) | ByteWords.equalTo(word, '\177');
            if (others != 0 && ByteWords.before(others) < length - done) {
                return false;
            }
        }
        return true;
    }

    /**
     * A quick test of whether a printable ASCII id could be a number that a spreadsheet has reformatted. Every such id ends in a
     * dollar sign, a group of three digits, zeros after a point, or an exponent.
     */
    private static boolean endsLikeAReformattedNumber(byte[] ascii, int offset, int length) {
        int end = offset + length;
        int digits = startOfDigits(ascii, offset, end);
        if (digits == end || digits == offset) {
            return ascii[end - 1] == '$';
        }
        return switch (ascii[digits - 1]) {
            case '.', ',', '\'' -> ascii[digits] == '0' || end - digits == 3;
            case '+' -> true;
            case 'e', 'E' -> {
                int fraction = startOfDigits(ascii, offset, digits - 1);
                yield fraction > offset && ascii[fraction - 1] == '.';
            }
            default -> false;
        };
    }

    private static int startOfDigits(byte[] ascii, int offset, int end) {
        int start = end;
        while (start > offset && ascii[start - 1] >= '0' && ascii[start - 1] <= '9') {
            start--;
        }
        return start;
    }

    /** Tells whether the id stands for a missing value, and is not a damaged spelling of an account. */
    public boolean isPlaceholder() {
        return this == PLACEHOLDER || this == HASHED_PLACEHOLDER;
    }

    /** Tells whether {@link #INVISIBLE} holds, whatever else does. It also suits a part of an id. */
    public static boolean hasInvisiblePart(String text) {
        return STRAY.matcher(text).find();
    }

    /** Returns a message that says what is wrong with the id, and how to have it taken. */
    public String refusalOf(String id) {
        return "%1$s %2$s. If it is an account, add --allow-id %1$s or --literal-ids"
                .formatted(Excerpts.quote(id), problem);
    }

    public String problem() {
        return problem;
    }

    private static boolean isReformatted(String id) {
        String value = id.substring(id.lastIndexOf(':') + 1);
        return (NUMBER.matcher(value).matches()
                        && !IP_ADDRESS.matcher(value).matches()
                        && !ENDS_IN_TIME_OF_DAY.matcher(id).find())
                || NUMBER_AFTER_WORDS.matcher(value).matches();
    }
}
