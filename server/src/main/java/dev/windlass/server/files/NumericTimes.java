package dev.windlass.server.files;

import static dev.windlass.server.files.Row.isDigit;

import dev.windlass.server.text.Excerpts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Reads times that are numbers, all on one scale. The arithmetic is exact, so no link slips into the next window. */
final class NumericTimes {
    static final int EXCEL_1970_DAYS = 25_569;

    private static final Pattern GROUPED = Pattern.compile("[1-9][0-9]{0,2},[0-9]{3}");
    private static final Pattern ROUNDED = Pattern.compile("[0-9][.,][0-9]{0,5}E\\+[0-9]+");
    private static final long EXCEL_1970_MILLIS = EXCEL_1970_DAYS * 86_400_000L;
    private static final int MAX_SAFE_DIGITS = 15;
    private static final int MAX_CHARS = 40;

    private final TimeScale scale;
    private final ZoneId zone;

    /** Whether the scale came from the numbers' size, so that a number of another size is a mistake. */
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
        if (GROUPED.matcher(number).matches()) {
            throw refusal(number, "could have a decimal comma or a thousands comma. Write it with a point or without");
        }
        if (ROUNDED.matcher(number).matches()) {
            throw refusal(number, "was rounded by a spreadsheet. Export the column with all its digits");
        }
        if (isOutOfScale(TimeScale.magnitude(number))) {
            throw refusal(
                    number,
                    "is not in %s as the file's first times are. If it is, add %s"
                            .formatted(scale.words(), scale.option()));
        }
        try {
            if (number.length() > MAX_CHARS) {
                throw refusal(number, "has over " + MAX_CHARS + " characters");
            }
            BigDecimal millis = new BigDecimal(number.replace(',', '.')).multiply(scale.millis());
            if (scale != TimeScale.EXCEL) {
                return millis.setScale(0, RoundingMode.FLOOR).longValueExact();
            }
            // A fraction of a day is not exact, so noon could be written as a moment before it.
            long local = millis.setScale(0, RoundingMode.HALF_UP).longValueExact() - EXCEL_1970_MILLIS;
            return LocalDateTime.ofInstant(Instant.ofEpochMilli(local), ZoneOffset.UTC)
                    .atZone(zone)
                    .toInstant()
                    .toEpochMilli();
        } catch (ArithmeticException e) {
            throw refusal(number, "is out of range");
        }
    }

    private boolean isOutOfScale(double magnitude) {
        return sized && !scale.couldCount(magnitude);
    }

    private static IllegalArgumentException refusal(String number, String problem) {
        return new IllegalArgumentException("the time " + Excerpts.quote(number) + " " + problem);
    }
}
