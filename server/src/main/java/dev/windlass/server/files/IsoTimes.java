package dev.windlass.server.files;

import static dev.windlass.server.files.NumericTimes.isDigit;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * Speeds up times such as {@code 2024-01-31T12:34:56.789+01:00}. Rows near each other share everything but their minutes
 * and seconds, so the general parser reads the hour once and the rest is added to it.
 */
final class IsoTimes {
    static final long NOT_ISO = Long.MIN_VALUE;

    private static final int HOUR_LENGTH = "2024-01-31T12:".length();
    private static final int SECOND_LENGTH = "2024-01-31T12:34:56".length();
    private static final int SLOTS = 1 << 12;
    private static final long LAST_SECOND_MILLIS = 3_599_000;

    private final ToLongFunction<String> parser;

    /** For each slot: the text up to the hour, then the text after the seconds. */
    private final byte[][] hours = new byte[SLOTS][];

    private final long[] starts = new long[SLOTS];

    /** The parser throws {@link IllegalArgumentException} for a text that is not a time. */
    IsoTimes(ToLongFunction<String> parser) {
        this.parser = parser;
    }

    /** Returns milliseconds since 1970, or {@link #NOT_ISO} to leave the value to the general parser. */
    long parse(byte[] bytes, int offset, int length) {
        if (length < SECOND_LENGTH
                || bytes[offset + HOUR_LENGTH - 1] != ':'
                || bytes[offset + HOUR_LENGTH + 2] != ':') {
            return NOT_ISO;
        }
        int minute = sexagesimal(bytes, offset + HOUR_LENGTH);
        int second = sexagesimal(bytes, offset + HOUR_LENGTH + 3);
        int end = offset + length;
        int suffix = offset + SECOND_LENGTH;
        int millis = 0;
        if (suffix + 1 < end && bytes[suffix] == '.' && isDigit(bytes[suffix + 1])) {
            suffix++;
            for (int place = 100; suffix < end && isDigit(bytes[suffix]); suffix++, place /= 10) {
                millis += place * (bytes[suffix] - '0');
            }
        }
        if (minute < 0 || second < 0) {
            return NOT_ISO;
        }
        long start = startOfHour(bytes, offset, suffix, end);
        return start == NOT_ISO ? NOT_ISO : start + 60_000L * minute + 1_000L * second + millis;
    }

    private long startOfHour(byte[] bytes, int offset, int suffix, int end) {
        int hash = 0;
        for (int i = offset; i < offset + HOUR_LENGTH; i++) {
            hash = 31 * hash + bytes[i];
        }
        int slot = hash & (SLOTS - 1);
        byte[] known = hours[slot];
        if (known == null
                || !Arrays.equals(known, 0, HOUR_LENGTH, bytes, offset, offset + HOUR_LENGTH)
                || !Arrays.equals(known, HOUR_LENGTH, known.length, bytes, suffix, end)) {
            known = Arrays.copyOfRange(bytes, offset, offset + HOUR_LENGTH + end - suffix);
            System.arraycopy(bytes, suffix, known, HOUR_LENGTH, end - suffix);
            hours[slot] = known;
            starts[slot] = parseHour(
                    new String(bytes, offset, HOUR_LENGTH, UTF_8), new String(bytes, suffix, end - suffix, UTF_8));
        }
        return starts[slot];
    }

    private long parseHour(String hour, String suffix) {
        try {
            long start = parser.applyAsLong(hour + "00:00" + suffix);
            // A zone's clocks may change within the hour.
            return parser.applyAsLong(hour + "59:59" + suffix) - start == LAST_SECOND_MILLIS ? start : NOT_ISO;
        } catch (IllegalArgumentException e) {
            return NOT_ISO;
        }
    }

    /** Returns the value of two digits from 00 to 59, or -1. */
    private static int sexagesimal(byte[] bytes, int offset) {
        boolean valid = bytes[offset] >= '0' && bytes[offset] <= '5' && isDigit(bytes[offset + 1]);
        return valid ? 10 * (bytes[offset] - '0') + bytes[offset + 1] - '0' : -1;
    }
}
