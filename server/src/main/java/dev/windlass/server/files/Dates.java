package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads times that are dates, each with or without a time of day and an offset. */
final class Dates {
    /** Which comes first in 01/02/2024. */
    enum Order {
        DMY,
        MDY
    }

    private static final List<String> PATTERNS = List.of(
            "uuuu-M-d",
            "uuuu/M/d",
            "d.M.uuuu",
            "uuuuMMdd",
            "d MMM uuuu",
            "d-MMM-uuuu",
            "d MMMM uuuu",
            "MMM d[,] uuuu",
            "MMMM d[,] uuuu");

    private static final Pattern DATE =
            Pattern.compile("([0-9]{4}[-/][0-9]{1,2}[-/][0-9]{1,2}|[0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{4}"
                    + "|[0-9]{1,2}[- ][A-Za-z]{3,9}[- ][0-9]{4}|[A-Za-z]{3,9} [0-9]{1,2},? [0-9]{4})([T ,].*)?");
    private static final Pattern EITHER_ORDER = Pattern.compile("([0-9]{1,2})[-/]([0-9]{1,2})[-/][0-9]{4}.*");
    private static final Pattern DIGITS_ONLY =
            Pattern.compile("(19|20)[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])([0-9]{6})?");

    private final List<DateTimeFormatter> formats = new ArrayList<>();

    private final ZoneId zone;

    /** The format that worked last is tried first. */
    private volatile int lastFit;

    /** Works out the order of day and month from the values, and refuses to guess it. */
    Dates(List<String> values, FileOptions options) {
        zone = options.zone;
        PATTERNS.forEach(pattern -> formats.add(format(pattern)));
        Order order = options.dateOrder != null ? options.dateOrder : orderOf(values);
        if (order != null) {
            String pattern = order == Order.DMY ? "d/M/uuuu" : "M/d/uuuu";
            formats.addAll(List.of(format(pattern), format(pattern.replace('/', '-'))));
        }
    }

    static boolean looksLikeDate(String value) {
        return DATE.matcher(value).matches();
    }

    /** Tells whether a number could be a date such as 20240131, perhaps with six digits for the time of day. */
    static boolean looksLikeDigitsOfDate(String value) {
        return DIGITS_ONLY.matcher(value).matches();
    }

    private static @Nullable Order orderOf(List<String> values) {
        List<Matcher> dates = values.stream()
                .map(EITHER_ORDER::matcher)
                .filter(Matcher::matches)
                .toList();
        if (dates.isEmpty()) {
            return null;
        }
        boolean dayFirst = dates.stream().anyMatch(date -> Integer.parseInt(date.group(1)) > 12);
        boolean daySecond = dates.stream().anyMatch(date -> Integer.parseInt(date.group(2)) > 12);
        if (dayFirst == daySecond) {
            throw new CommandFailure(
                    "dates such as " + Excerpts.quote(dates.getFirst().group())
                            + " could start with the day or the month. Add --date-order dmy or --date-order mdy");
        }
        return dayFirst ? Order.DMY : Order.MDY;
    }

    private static DateTimeFormatter format(String datePattern) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        if (datePattern.equals("uuuuMMdd")) {
            return strict(builder.appendValue(ChronoField.YEAR, 4).appendPattern("MMdd[HHmmss]"));
        }
        return strict(builder.appendPattern(datePattern)
                .appendPattern("[[,]['T'][ ][h:mm[:ss][ ]a][H:mm[:ss")
                .optionalStart()
                .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                .optionalEnd()
                .optionalEnd()
                .optionalEnd()
                .appendPattern("[ ][XXX][XX][X]")
                .optionalStart()
                .appendZoneOrOffsetId());
    }

    private static DateTimeFormatter strict(DateTimeFormatterBuilder builder) {
        return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
    }

    /** Returns milliseconds since 1970, or throws a message for the user. */
    long parse(String text) {
        for (int first = lastFit, tried = 0; tried < formats.size(); tried++) {
            int i = (first + tried) % formats.size();
            try {
                TemporalAccessor parsed = formats.get(i).parse(text);
                LocalTime time =
                        Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
                ZoneId named = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
                long millis = ZonedDateTime.of(LocalDate.from(parsed), time, named)
                        .toInstant()
                        .toEpochMilli();
                if (tried > 0) {
                    lastFit = i;
                }
                return millis;
            } catch (DateTimeException | ArithmeticException e) {
                // Another format may fit.
            }
        }
        throw new IllegalArgumentException("the time " + Excerpts.quote(text)
                + (EITHER_ORDER.matcher(text).matches()
                        ? " is not a date in the order of the others. See --date-order"
                        : " is not a number or a date such as 2024-01-31 12:00:00"));
    }
}
