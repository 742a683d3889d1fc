package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Times written as milliseconds since 1970, or in RFC 3339. */
public final class Times {
    /** So many digits cannot overflow a long. */
    private static final int SAFE_DIGITS = 18;

    private static final Pattern LEAP_SECOND = Pattern.compile("(?<=[0-9]:[0-9]{2}:)60");
    private static final Pattern PAST_NANOSECONDS = Pattern.compile("(?<=:[0-9]{2}\\.[0-9]{9})[0-9]+");
    private static final Pattern SPACE_FOR_PLUS = Pattern.compile("(:[0-9.]{2,20}) ([0-9]{2}:[0-9]{2})$");
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** Milliseconds from 2001 to 2286 have this many digits. */
    private static final int PADDED_DIGITS = 13;

    private Times() {}

    /**
     * Tells whether a file's reader would take these milliseconds for something else: a date such as 20240131, 31012024
     * or 202401311334, or seconds between 1980 and 2100. Only a replay whose times count from 0 has them.
     */
    public static boolean needsPadding(long millis) {
        boolean endsInAYear =
                millis >= 10_000_000 && millis < 32_000_000 && millis % 10_000 >= 1990 && millis % 10_000 < 2070;
        return endsInAYear
                || (millis >= 19_000_101 && millis <= 20_991_231)
                || (millis >= 315_532_800 && millis < 4_102_444_800L)
                || (millis >= 190_001_010_000L && millis <= 209_912_312_359L);
    }

    /** Spells milliseconds for an export, with leading zeros where only those tell the unit. */
    public static String spell(long millis) {
        return StringUtils.leftPad(Long.toString(millis), needsPadding(millis) ? PADDED_DIGITS : 0, '0');
    }

    /** Tells whether a number has the leading zeros that {@link #spell} gives it. */
    public static boolean isPadded(String number) {
        return number.length() == PADDED_DIGITS && number.startsWith("0");
    }

    /** Does what {@link #parseMillis(String)} does for UTF-8, and makes no string for the usual spellings. */
    public static long parseMillis(byte[] utf8, int offset, int length) {
        boolean plain = length > 0 && length <= SAFE_DIGITS;
        long millis = 0;
        for (int position = offset; plain && position < offset + length; position++) {
            int digit = utf8[position] - '0';
            plain = digit >= 0 && digit <= 9;
            millis = millis * 10 + digit;
        }
        millis = plain ? millis : IsoTimes.parseWithOffset(utf8, offset, length);
        return millis >= 0 ? millis : parseInFull(new String(utf8, offset, length, UTF_8));
    }

    /**
     * Returns milliseconds since 1970, rounding down, or throws an {@link IllegalArgumentException} that a user can be
     * shown.
     */
    public static long parseMillis(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return parseMillis(utf8, 0, utf8.length);
    }

    /** Takes every spelling, and about a microsecond for one of RFC 3339. */
    static long parseInFull(String text) {
        try {
            if (text.indexOf(':') < 0) {
                return Long.parseLong(text);
            }
            // RFC 3339 allows a space in place of the T.
            long millis = parseWithinJdkLimits(
                    text.replace(' ', 'T'), time -> Instant.parse(time).toEpochMilli());
            if (millis < 0) {
                throw before1970(text);
            }
            return millis;
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    Excerpts.quote(text)
                            + " is neither whole milliseconds since 1970 nor an RFC 3339 time such as 2026-01-31T12:00:00Z",
                    e);
        }
    }

    /** Does what {@link #parseMillis(String)} does for a parameter, in which an offset's unescaped + has become a space. */
    public static long parseMillisInQuery(String text) {
        return parseMillis(SPACE_FOR_PLUS.matcher(text).replaceFirst("$1+$2"));
    }

    /**
     * Lets a parser of the JDK read the two things that RFC 3339 has and it lacks: a fraction of over nine digits, and a
     * leap second, which counts as the second before it and so stays in its day.
     */
    public static long parseWithinJdkLimits(String text, ToLongFunction<String> parser) {
        String cut = PAST_NANOSECONDS.matcher(text).replaceFirst("");
        Matcher leap = LEAP_SECOND.matcher(cut);
        if (leap.find()) {
            long millis = parser.applyAsLong(leap.replaceFirst("59"));
            if (Math.floorMod(millis, DAY_MILLIS) >= DAY_MILLIS - 1_000) {
                return millis;
            }
        }
        return parser.applyAsLong(cut);
    }

    /** Such a date is nearly always a placeholder, such as 0001-01-01. To call it late would blame its delivery. */
    public static IllegalArgumentException before1970(String time) {
        return new IllegalArgumentException(
                "the time " + Excerpts.quote(time) + " is before 1970, when the first window starts");
    }
}
