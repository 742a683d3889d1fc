package dev.windlass.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.YEAR;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import dev.windlass.server.text.IsoTimes;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads times that are dates, each with or without a time of day and an offset. */
final class Dates {
    /** Which comes first in 01/02/24. */
    enum Order {
        DMY,
        MDY,
        YMD
    }

    private static final Pattern DATE = Pattern.compile("(\\d{4}[-/]\\d\\d?[-/]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}"
            + "|\\d\\d?(/\\d\\d?/|[- ][A-Za-z]{3,9}[- ])(\\d\\d){1,2}|[A-Za-z]{3,9} \\d\\d?,? \\d{4})([T ,].*)?");
    private static final Pattern ANY_ORDER = Pattern.compile("([0-9]{1,2})[-/]([0-9]{1,2})[-/]([0-9]{2,4}).*");
    private static final Pattern TIME_OF_DAY =
            Pattern.compile("(?i)[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]+)?)?( ?[AP]M)?");
    private static final Pattern DIGITS_ONLY =
            Pattern.compile("(19|20)[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])([0-9]{6})?");

    private final @Nullable Order order;
    private final DateTimeFormatter format;
    private final ZoneId zone;

    Dates(List<String> values, FileOptions options) {
        zone = options.zone;
        order = options.dateOrder != null ? options.dateOrder : orderOf(values);
        format = format(order);
    }

    static boolean looksLikeDate(String value) {
        return DATE.matcher(value).matches();
    }

    static boolean looksLikeTimeOfDay(String value) {
        return TIME_OF_DAY.matcher(value).matches();
    }

    /** Tells whether a number could be a date such as 20240131, perhaps with six digits for the time of day. */
    static boolean looksLikeDigitsOfDate(String value) {
        return DIGITS_ONLY.matcher(value).matches();
    }

    /** Returns the order that the values prove, if there is one. */
    private static @Nullable Order orderOf(List<String> values) {
        List<Matcher> dates =
                values.stream().map(ANY_ORDER::matcher).filter(Matcher::matches).toList();
        boolean monthFirst = dates.stream().anyMatch(date -> Integer.parseInt(date.group(2)) > 12);
        if (monthFirst == dates.stream().anyMatch(date -> Integer.parseInt(date.group(1)) > 12)) {
            return null;
        }
        // 14/05/24 could start with the year too, but a year changes less often than a day.
        boolean yearLast = dates.getFirst().group(3).length() == 4 || distinct(dates, 3) < distinct(dates, 1);
        return monthFirst ? Order.MDY : yearLast ? Order.DMY : null;
    }

    private static long distinct(List<Matcher> dates, int part) {
        return dates.stream().map(date -> date.group(part)).distinct().count();
    }

    /** Each way to write the date is an optional section, of which one fits. */
    private static DateTimeFormatter format(@Nullable Order order) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        builder.appendPattern("[uuuu-M-d][uuuu/M/d]" + (order == Order.YMD ? "[uu-M-d][uu/M/d]" : ""));
        String ordered = order == Order.DMY ? "|d/M/|d-M-" : order == Order.MDY ? "|M/d/|M-d-" : "";
        for (String beforeYear : ("d.M.|d MMM |d-MMM-|d MMMM |MMM d[,] |MMMM d[,] " + ordered).split("\\|", -1)) {
            builder.appendPattern("[" + beforeYear)
                    .appendValueReduced(YEAR, 2, 4, 1970)
                    .optionalEnd();
        }
        return builder.optionalStart()
                .appendValue(YEAR, 4)
                .appendPattern("MMdd[HHmmss]][,]['T'][ ][h:mm[:ss][ ]a][H:mm[:ss[")
                .appendFraction(NANO_OF_SECOND, 1, 9, true)
                .appendPattern("]]][ ][XXX][XX][X][")
                .appendZoneOrOffsetId()
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }

    boolean canParse(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (IsoTimes.parse(bytes, 0, bytes.length, zone) != IsoTimes.NOT_ISO) {
            return true;
        }
        ParsePosition position = new ParsePosition(0);
        return format.parseUnresolved(text, position) != null && position.getIndex() == text.length();
    }

    /**
     * Returns milliseconds since 1970.
     *
     * @throws IllegalArgumentException if the text is no date
     * @throws CommandFailure if it could be several
     */
    long parse(String text) {
        try {
            TemporalAccessor parsed = format.parse(text);
            LocalTime time = Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
            ZoneId named = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
            return ZonedDateTime.of(LocalDate.from(parsed), time, named)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            String time = "the time " + Excerpts.quote(text);
            if (!ANY_ORDER.matcher(text).matches()) {
                throw new IllegalArgumentException(time + " is not a number or a date such as 2024-01-31 12:00:00", e);
            }
            throw order == null
                    ? new CommandFailure(time + " could be several dates. Add --date-order dmy, mdy or ymd", e)
                    : new IllegalArgumentException(time + " is no date in the others' order. See --date-order", e);
        }
    }
}
