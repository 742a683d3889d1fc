package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads times that are numbers, all on one scale. The arithmetic is exact, so no link slips into the next window. */
final class NumericTimes {
    private static final Pattern SECONDS_NAME = Pattern.compile("(?i).*([^a-z]s|secs?|seconds)\\W*");
    private static final Pattern MILLIS_NAME = Pattern.compile("(?i).*(ms|millis|milliseconds)\\W*");
    private static final Pattern GROUPED = Pattern.compile("[1-9][0-9]{0,2},[0-9]{3}");
    private static final Pattern ROUNDED = Pattern.compile("[0-9][.,][0-9]{0,5}E\\+[0-9]+");
    private static final long EXCEL_1970_MILLIS = 25_569 * 86_400_000L;
    private static final int MAX_SAFE_DIGITS = 15;
    private static final int MAX_CHARS = 40;

    private final TimeScale scale;
    private final ZoneId zone;

    /** Whether the scale came from the numbers' size, so that a number of another size is a mistake. */
    private final boolean sized;

    private NumericTimes(TimeScale scale, boolean sized, ZoneId zone) {
        this.scale = scale;
        this.sized = sized;
        this.zone = zone;
    }

    static NumericTimes detect(String columnName, List<String> values, FileOptions options) {
        if (options.timeScale != null) {
            return new NumericTimes(options.timeScale, false, options.zone);
        }
        if (SECONDS_NAME.matcher(columnName).matches()) {
            return new NumericTimes(TimeScale.S, false, options.zone);
        }
        if (MILLIS_NAME.matcher(columnName).matches()) {
            return new NumericTimes(TimeScale.MS, false, options.zone);
        }
        List<String> numbers = values.stream().filter(Sample::isNumber).toList();
        double[] sizes = numbers.stream()
                .mapToDouble(TimeScale::magnitude)
                .filter(size -> size > 0)
                .sorted()
                .toArray();
        if (sizes.length == 0) {
            return new NumericTimes(TimeScale.MS, numbers.isEmpty(), options.zone);
        }
        double median = sizes[(sizes.length - 1) / 2];
        boolean fractions = numbers.stream().anyMatch(number -> TimeScale.magnitude(number) % 1 != 0);
        if (median >= TimeScale.LEAST_EPOCH) {
            TimeScale scale = TimeScale.ofEpoch(median);
            if (scale == TimeScale.S && !fractions && sizes[sizes.length / 100] < TimeScale.LEAST_EPOCH) {
                throw ambiguous(numbers, TimeScale.S, TimeScale.MS);
            }
            return new NumericTimes(scale, true, options.zone);
        }
        boolean recentDays = sizes[0] > 30_000 && sizes[sizes.length - 1] < 55_000;
        if (recentDays && (fractions || Role.plain(columnName).contains("date"))) {
            throw ambiguous(numbers, TimeScale.S, TimeScale.EXCEL);
        }
        // Small numbers count from a start of their own. Whole ones are in the unit of the HTTP interface.
        return new NumericTimes(fractions ? TimeScale.S : TimeScale.MS, false, options.zone);
    }

    private static CommandFailure ambiguous(List<String> numbers, TimeScale one, TimeScale other) {
        return new CommandFailure("times such as %s could be %s or %s. Add %s or %s"
                .formatted(Excerpts.quote(numbers.getFirst()), one.words(), other.words(), option(one), option(other)));
    }

    private static String option(TimeScale scale) {
        return "--time-unit " + scale.name().toLowerCase(Locale.ROOT);
    }

    TimeScale scale() {
        return scale;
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
        if (ROUNDED.matcher(number).matches() && TimeScale.magnitude(number) >= TimeScale.LEAST_EPOCH) {
            throw refusal(number, "was rounded by a spreadsheet. Export the column with all its digits");
        }
        if (isOutOfScale(TimeScale.magnitude(number))) {
            throw refusal(
                    number,
                    "is not in %s as the file's first times are. If it is, add %s"
                            .formatted(scale.words(), option(scale)));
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
        return sized && magnitude >= TimeScale.LEAST_EPOCH && TimeScale.ofEpoch(magnitude) != scale;
    }

    static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }

    private static IllegalArgumentException refusal(String number, String problem) {
        return new IllegalArgumentException("the time " + Excerpts.quote(number) + " " + problem);
    }
}
