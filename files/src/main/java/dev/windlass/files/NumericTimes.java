package dev.windlass.files;

import static dev.windlass.files.Row.isDigit;

import dev.windlass.text.Excerpts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.regex.Pattern;

/** Reads times that are numbers, all on one scale. The arithmetic is exact, so no link slips into the next window. */
final class NumericTimes {
    static final int EXCEL_1970_DAYS = 25_569;

    private static final Pattern FORMATTED = Pattern.compile("[1-9][0-9]{0,2},[0-9]{3}|[0-9][.,][0-9]{0,5}E\\+[0-9]+");
    private static final LocalDateTime EXCEL_START = LocalDateTime.of(1899, 12, 30, 0, 0);
    private static final int MAX_SAFE_DIGITS = 15;
    private static final int MAX_CHARS = 40;

    /** Rounding takes a power of ten with as many digits as the exponent says. */
    private static final int MAX_EXPONENT = 1_000;

    private final TimeScale scale;
    private final ZoneId zone;

    /** Whether the unit was guessed from the numbers' size, in which case a number of another size is a mistake. */
    private final boolean sized;

    NumericTimes(TimeScale scale, boolean sized, ZoneId zone) {
        this.scale = scale;
        this.sized = sized;
        this.zone = zone;
    }

    /** Returns a cell's time if it is plain seconds or milliseconds, and otherwise -1. It allocates nothing. */
    long parsePlain(byte[] bytes, int offset, int length) {
        if (scale != TimeScale.S && scale != TimeScale.MS) {
            return -1;
        }
        int end = offset + length;
        int position = offset;
        long whole = 0;
        for (; position < end && isDigit(bytes[position]); position++) {
            whole = 10 * whole + bytes[position] - '0';
        }
        if (position == offset || position - offset > MAX_SAFE_DIGITS || isOutOfScale((double) whole)) {
            return -1;
        }
        long millis = scale == TimeScale.S ? 1000 * whole : whole;
        if (position < end && bytes[position] == '.') {
            int place = scale == TimeScale.S ? 100 : 0;
            for (position++; position < end && isDigit(bytes[position]); position++, place /= 10) {
                millis += (long) place * (bytes[position] - '0');
            }
        }
        return position == end ? millis : -1;
    }

    /** Returns the time of any {@linkplain Sample#isNumber number}, or throws a message for the user. */
    long parse(String number) {
        if (FORMATTED.matcher(number).matches()) {
            throw refusal(number, "may have been grouped or rounded by a spreadsheet. Export it as plain digits");
        }
        if (isOutOfScale(TimeScale.magnitude(number))) {
            throw refusal(number, "is not in " + scale.words + " as the file's first times are. See --time-unit");
        }
        if (number.length() > MAX_CHARS) {
            throw refusal(number, "has over " + MAX_CHARS + " characters");
        }
        try {
            BigDecimal millis = new BigDecimal(number.replace(',', '.')).multiply(scale.millis);
            if (Math.abs((long) millis.scale()) > MAX_EXPONENT) {
                throw refusal(number, "is out of range");
            }
            if (scale != TimeScale.EXCEL) {
                return millis.setScale(0, RoundingMode.FLOOR).longValueExact();
            }
            // Round to the nearest millisecond: a fraction of a day is not exact, so noon could be written as a moment
            // before it.
            Duration elapsed =
                    Duration.ofMillis(millis.setScale(0, RoundingMode.HALF_UP).longValueExact());
            return EXCEL_START.plus(elapsed).atZone(zone).toInstant().toEpochMilli();
        } catch (ArithmeticException e) {
            throw refusal(number, "is out of range");
        }
    }

    boolean isOutOfScale(double magnitude) {
        return sized && !scale.couldCount(magnitude);
    }

    private static IllegalArgumentException refusal(String number, String problem) {
        return new IllegalArgumentException("the time " + Excerpts.quote(number) + " " + problem);
    }
}
