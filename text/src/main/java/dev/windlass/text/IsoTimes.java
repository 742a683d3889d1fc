package dev.windlass.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Reads times such as {@code 2024-01-31T12:34:56.789+01:00} straight from their bytes, faster than a formatter can. */
public final class IsoTimes {
    public static final long NOT_ISO = Long.MIN_VALUE;

    private IsoTimes() {}

    /** Returns milliseconds since 1970, or {@link #NOT_ISO} to leave the value to a formatter. */
    public static long parse(byte[] bytes, int at, int length, ZoneId zone) {
        int end = at + length;
        if (!fits(bytes, at, end, "0000-00-00T00:00:00")) {
            return NOT_ISO;
        }
        int suffix = at + "0000-00-00T00:00:00".length();
        int millis = 0;
        if (fits(bytes, suffix, end, ".0")) {
            suffix++;
            for (int place = 100; suffix < end && isDigit(bytes[suffix]); suffix++, place /= 10) {
                millis += place * (bytes[suffix] - '0');
            }
        }
        if (suffix < end && "Z+-".indexOf(bytes[suffix]) < 0) {
            return NOT_ISO;
        }
        try {
            if (suffix < end) {
                zone = ZoneOffset.of(new String(bytes, suffix, end - suffix, US_ASCII));
            }
            LocalDate day =
                    LocalDate.of(100 * pair(bytes, at) + pair(bytes, at + 2), pair(bytes, at + 5), pair(bytes, at + 8));
            LocalDateTime time = day.atTime(pair(bytes, at + 11), pair(bytes, at + 14), pair(bytes, at + 17));
            return 1_000 * time.atZone(zone).toEpochSecond() + millis;
        } catch (DateTimeException e) {
            return NOT_ISO;
        }
    }

    /** Like {@link #parse}, for a time that ends as RFC 3339 demands: in Z, or in an offset such as +01:00. */
    static long parseWithOffset(byte[] bytes, int at, int length) {
        int end = at + length;
        int offset = Math.max(at, end - "+00:00".length());
        return (length > 0 && bytes[end - 1] == 'Z')
                        || fits(bytes, offset, end, "+00:00")
                        || fits(bytes, offset, end, "-00:00")
                ? parse(bytes, at, length, ZoneOffset.UTC)
                : NOT_ISO;
    }

    /** In a shape, 0 stands for any digit, and T also for a space. */
    private static boolean fits(byte[] bytes, int at, int end, String shape) {
        boolean fits = end - at >= shape.length();
        for (int i = 0; fits && i < shape.length(); i++) {
            char wanted = shape.charAt(i);
            byte found = bytes[at + i];
            fits = wanted == '0' ? isDigit(found) : found == wanted || (wanted == 'T' && found == ' ');
        }
        return fits;
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    private static int pair(byte[] bytes, int at) {
        return 10 * (bytes[at] - '0') + bytes[at + 1] - '0';
    }
}
