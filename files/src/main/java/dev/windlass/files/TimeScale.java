package dev.windlass.files;

import dev.windlass.text.Times;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a time that is a number counts. */
enum TimeScale {
    S("seconds", "1000", "s|secs?"),
    MS("milliseconds", "1", "ms|msecs?|millis"),
    US("microseconds", "0.001", "us|usecs?|micros"),
    NS("nanoseconds", "0.000001", "ns|nsecs?|nanos"),
    /** Days since 30 December 1899, as spreadsheets count them. */
    EXCEL("spreadsheet days", "86400000", "excel");

    /** From 1980 to 2100. A number that is a time in these years on one scale is far outside them on every other. */
    private static final double FIRST_MILLIS = 315_532_800_000.0;

    private static final double LAST_MILLIS = 4_102_444_800_000.0;

    final String words;
    final BigDecimal millis;
    private final double roughMillis;
    private final String columnNames;

    TimeScale(String words, String millis, String abbreviations) {
        this.words = words;
        this.millis = new BigDecimal(millis);
        roughMillis = Double.parseDouble(millis);
        columnNames = "(?i)(?!.*(time|stamp|epoch)s\\W*$)(.*([^a-z]|time|stamp|epoch|unix)|ts)?(" + words + "|"
                + abbreviations + ")\\W*";
    }

    /** Returns the scale that a column's name gives, as time_ms does. */
    static Optional<TimeScale> ofName(String name) {
        return Stream.of(values())
                .filter(scale -> name.matches(scale.columnNames))
                .findFirst();
    }

    /** Returns the scale on which nearly all the numbers are Unix times. Others may count anything, from any start. */
    static Optional<TimeScale> ofSizes(List<String> numbers) {
        double[] sizes = numbers.stream()
                .mapToDouble(TimeScale::magnitude)
                .filter(size -> size > 0)
                .sorted()
                .toArray();
        return Stream.of(S, MS, US, NS)
                .filter(scale -> sizes.length > 0 && scale.isRecent(sizes[(sizes.length - 1) / 2]))
                .filter(scale -> scale.couldCount(sizes[sizes.length / 100]))
                .findFirst();
    }

    /** Tells whether numbers are whole, and mostly too small to be Unix times in any unit. */
    static boolean areSmallAndWhole(List<String> numbers) {
        long small = numbers.stream()
                .filter(number -> number.matches("-?[0-9]{1,8}"))
                .count();
        return 2 * small > numbers.size() && numbers.stream().allMatch(number -> number.matches("-?[0-9]+"));
    }

    /** Tells whether an export could hold a number: it pads milliseconds that look like another unit's time. */
    static boolean couldBeExported(String number) {
        boolean otherUnit = looksLikeUnixTime(number) && !MS.isRecent(magnitude(number));
        return number.matches("[0-9]+") && (!otherUnit || Times.isPadded(number));
    }

    static boolean looksLikeUnixTime(String value) {
        return Sample.isNumber(value) && Stream.of(S, MS, US, NS).anyMatch(scale -> scale.isRecent(magnitude(value)));
    }

    /** Links have happened already, whereas ten digits of a phone number mostly give a time far ahead. */
    static boolean looksLikePastUnixTime(String value) {
        double soon = (double) Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
        return looksLikeUnixTime(value)
                && Stream.of(S, MS, US, NS)
                        .anyMatch(scale ->
                                scale.isRecent(magnitude(value)) && magnitude(value) * scale.roughMillis < soon);
    }

    /** Tells whether a number could be a date at midnight, as a Unix time or in a spreadsheet. */
    static boolean looksLikeWholeDays(String number) {
        return Stream.of(values())
                .anyMatch(
                        scale -> (scale == EXCEL ? number.matches("[2-7][0-9]{4}") : scale.isRecent(magnitude(number)))
                                && new BigDecimal(number.replace(',', '.'))
                                                .multiply(scale.millis)
                                                .remainder(EXCEL.millis)
                                                .signum()
                                        == 0);
    }

    boolean isRecent(double magnitude) {
        return magnitude * roughMillis >= FIRST_MILLIS && magnitude * roughMillis < LAST_MILLIS;
    }

    /** Tells whether a number is nearer to this scale than to another: it is then a time between 1973 and 5138. */
    boolean couldCount(double magnitude) {
        return magnitude == 0 || (magnitude * roughMillis >= 1e11 && magnitude * roughMillis < 1e14);
    }

    static double magnitude(String number) {
        return Math.abs(Double.parseDouble(number.replace(',', '.')));
    }
}
