package dev.windlass.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.text.Times;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a time that is a number counts. */
public enum TimeScale {
    S("seconds", "1000", "s|secs?"),
    MS("milliseconds", "1", "ms|msecs?|millis"),
    US("microseconds", "0.001", "us|usecs?|micros"),
    NS("nanoseconds", "0.000001", "ns|nsecs?|nanos"),
    /** Days since 30 December 1899, as spreadsheets count them. */
    EXCEL("spreadsheet days", "86400000", "excel");

    /** The range of recent times, from 1980 to 2100. A number that falls in these years in one unit is far outside them in every other. */
    private static final double FIRST_MILLIS = 315_532_800_000.0;

    private static final double LAST_MILLIS = 4_102_444_800_000.0;

    /**
     * The earliest likely time, in September 2001. Counts from 2000, from 2001 and from the year 1 all give earlier dates when read
     * as Unix times.
     */
    private static final double FIRST_LIKELY_MILLIS = 1e12;

    private static final Duration LIKELY_AHEAD = Duration.ofDays(365);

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

    /** Returns the scale on which a number is a likely date of a link. Any other number needs a stated unit. */
    static Optional<TimeScale> ofLikelyTime(long number) {
        return Stream.of(S, MS, US, NS)
                .filter(scale -> isLikely(number * scale.roughMillis))
                .findFirst();
    }

    /** Returns advice for the user if a time that was given in milliseconds looks like one in another unit. */
    public static Optional<String> adviceOnUnlikelyMillis(long number) {
        Optional<TimeScale> unit = ofLikelyTime(number);
        if (unit.isPresent()) {
            return unit.filter(scale -> scale != MS)
                    .map(scale -> "Give --time-unit %s, or ms if that is meant"
                            .formatted(scale.name().toLowerCase(Locale.ROOT)));
        }
        String digits = Long.toString(number);
        return Dates.looksLikeDigitsOfDate(digits) || Dates.couldBeDigitsOfDate(digits)
                ? Optional.of("Write a date as in 2026-03-01T00:00:00Z, or give --time-unit ms if that is meant")
                : Optional.empty();
    }

    /** Returns a count from 1970 in milliseconds, rounded down, or throws an {@link IllegalArgumentException}. */
    public long toMillis(String number) {
        NumericTimes times = new NumericTimes(this, false, ZoneOffset.UTC);
        long plain = times.parsePlain(number.getBytes(US_ASCII), 0, number.length());
        return plain >= 0 ? plain : times.parse(number);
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
        return looksLikeUnixTime(value)
                && Stream.of(S, MS, US, NS)
                        .anyMatch(scale ->
                                scale.isRecent(magnitude(value)) && magnitude(value) * scale.roughMillis < soon());
    }

    /** Tells whether nine in ten numbers give likely dates as a spreadsheet's days. */
    static boolean couldBeSpreadsheetDays(List<String> numbers) {
        long likely = numbers.stream()
                .filter(number -> !Times.isPadded(number))
                .filter(number -> isLikely((magnitude(number) - NumericTimes.EXCEL_1970_DAYS) * EXCEL.roughMillis))
                .count();
        return likely > 0 && 10 * likely >= 9L * numbers.size();
    }

    /** Tells whether a number gives a date at which few links were made. A replay's first years from 0 do not count. */
    boolean givesUnlikelyDate(String number) {
        double time = magnitude(number) * roughMillis;
        return time >= FIRST_MILLIS && !isLikely(time);
    }

    private static boolean isLikely(double millis) {
        return millis >= FIRST_LIKELY_MILLIS && millis < soon();
    }

    private static double soon() {
        return (double) Instant.now().plus(LIKELY_AHEAD).toEpochMilli();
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
