package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The ways in which programs spell a missing value. One such id on many links would join all their accounts, so files
 * and clusters refuse them. No integer is among them.
 */
public final class Placeholders {
    private static final Set<String> WORDS = Set.of(("|null|nil|none|nan|na|n/a|n.a|\\n|inf|infinity|undefined|unknown"
                    + "|redacted|masked|missing|blank|empty|not set|not available|object object|true|false|total"
                    + "|grand total|debezium_unavailable_value")
            .split("\\|", -1));

    /** What pandas writes for a missing time. In any other case it is a name. */
    private static final String NOT_A_TIME = "NaT";

    private static final String WRAPPING = "<>()[]{}\"'-\u2013\u2014?._*";
    private static final Pattern ERROR_OR_NO_ADDRESS =
            Pattern.compile("#[A-Z/0]+[!?]|#N/A|0\\.0\\.0\\.0|0{8}(-0{4}){3}-0{12}");

    /** After a prefix, zeros may well be the first of some padded numbers. */
    private static final Pattern ZEROS = Pattern.compile("(0x)?0[-0:]{11,}");

    /** A network of IPv6 ends in colons, and is no prefix with nothing after it. */
    private static final Pattern NETWORK = Pattern.compile("(.*:)?\\p{XDigit}{4}(:\\p{XDigit}{1,4}){0,6}::");

    private Placeholders() {}

    /** Also in brackets or spaces, escaped, and after a prefix that was put before whatever a field held, as in card:None. */
    public static boolean include(String id) {
        // Most values end in a digit from 1 to 9, and no placeholder does.
        if (!id.isEmpty() && isTellingDigit(id.charAt(id.length() - 1))) {
            return false;
        }
        String value = id.substring(id.lastIndexOf(':') + 1);
        String word = unwrapped(value);
        if (WORDS.contains(word.toLowerCase(Locale.ROOT).replace("\\\\", "\\"))) {
            return !id.endsWith("::") || !NETWORK.matcher(id).matches();
        }
        return word.equals(NOT_A_TIME)
                || (id.startsWith("0") && ZEROS.matcher(id).matches())
                || ((value.startsWith("#") || value.startsWith("0"))
                        && ERROR_OR_NO_ADDRESS.matcher(value).matches());
    }

    /** Like {@link #include(String)}. It clears most ids by their last few bytes, and makes no string for those. */
    public static boolean include(byte[] utf8, int offset, int length) {
        if (length >= Long.BYTES && tellsByItself(ByteWords.at(utf8, offset + length - Long.BYTES))) {
            return false;
        }
        for (int at = offset + length - 1; at >= offset && utf8[at] != ':'; at--) {
            if (isTellingDigit(utf8[at]) || utf8[at] == '@') {
                return false;
            }
        }
        return include(new String(utf8, offset, length, UTF_8));
    }

    /** Looks for a digit from 2 to 9, and no colon. In random ids, a branch for each byte would often be mispredicted. */
    private static boolean tellsByItself(long word) {
        long digits = ByteWords.among(word, '2', 2) | ByteWords.among(word, '4', 4) | ByteWords.among(word, '8', 2);
        return digits != 0 && ByteWords.equalTo(word, ':') == 0;
    }

    private static String unwrapped(String value) {
        int start = 0;
        int end = value.length();
        while (start < end && isWrapping(value.charAt(start))) {
            start++;
        }
        while (start < end && isWrapping(value.charAt(end - 1))) {
            end--;
        }
        return value.substring(start, end);
    }

    private static boolean isWrapping(char character) {
        return WRAPPING.indexOf(character) >= 0
                || Character.isSpaceChar(character)
                || Character.isISOControl(character)
                || Character.getType(character) == Character.FORMAT;
    }

    private static boolean isTellingDigit(int character) {
        return character >= '1' && character <= '9';
    }
}
