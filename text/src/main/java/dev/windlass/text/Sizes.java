package dev.windlass.text;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Amounts of memory written as a whole number and a binary unit, as the JVM's flags are: {@code 900m}, {@code 7g}. */
public final class Sizes {
    private static final String UNITS = "kmgt";
    private static final Pattern SPELLING = Pattern.compile("([0-9]{1,15})([kmgt]?)");

    private Sizes() {}

    /** Reads a size in bytes, or throws an {@link IllegalArgumentException} that a user can be shown. */
    public static long parse(String text) {
        Matcher matcher = SPELLING.matcher(text.toLowerCase(Locale.ROOT));
        if (matcher.matches()) {
            long number = Long.parseLong(matcher.group(1));
            int shift = matcher.group(2).isEmpty() ? 0 : 10 * (UNITS.indexOf(matcher.group(2)) + 1);
            if (Long.numberOfLeadingZeros(number) > shift) {
                return number << shift;
            }
        }
        throw new IllegalArgumentException(Excerpts.quote(text) + " is not a size such as 900m or 7g");
    }

    /** Writes a size, rounded up to whole mebibytes. */
    public static String format(long bytes) {
        long mib = Math.ceilDiv(bytes, 1 << 20);
        return mib > 0 && mib % 1_024 == 0 ? mib / 1_024 + "g" : mib + "m";
    }
}
