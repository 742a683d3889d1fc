package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.YEAR;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.IsoTimes;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Reads times that are dates, each with or without a time of day and an offset. */
final class Dates {
    /** Which comes first in 01/02/24. */
    enum Order {
        DMY,
        MDY,
        YMD
    }

    private static final Pattern DATE = Pattern.compile(
            "(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}"
                    + "|\\d\\d?(/\\d\\d?/|[- ][A-Za-z]{3,9}[- ])(\\d\\d){1,2}|[A-Za-z]{3,9} \\d\\d?,? \\d{4}|\\d{8}(?=T\\d\\d))([T ,].*)?");
    private static final Pattern ANY_ORDER = Pattern.compile("([0-9]{1,2})([-/.])([0-9]{1,2})\\2([0-9]{2,4}).*");
    private static final Pattern NAMED_MONTH = Pattern.compile("([0-9]{2})(-)([A-Za-z]{3})-([0-9]{2})(?![0-9]).*");
    private static final Pattern HOUR_AFTER_A_HYPHEN = Pattern.compile("[^:]*-([0-9]{2}){1,2}");
    private static final String CLOCK = "[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]+)?)?( ?[AaPp][Mm]\\b)?";
    private static final Pattern TIME_OF_DAY =
            Pattern.compile(CLOCK + "( ?(Z|UTC|[A-Z]{2,4}T|[-+][0-9]{2}(:?[0-9]{2})?))?");
    private static final Pattern OTHER_CLOCK = Pattern.compile("[0-9]{1,2}[.h][0-9]{2}(\\.[0-9]{2})?");
    private static final Pattern CLOCK_IN_DATE = Pattern.compile("(?<![-+0-9])" + CLOCK);
    private static final Pattern STAND_IN_DATE = Pattern.compile("^(1970-01-01|1900-01-01|1899-12-3[01])[T ]");
    private static final Pattern MIDNIGHT = Pattern.compile("0?0:00(:00(\\.0+)?)?|12:00(:00(\\.0+)?)? ?[Aa][Mm]");
    private static final Pattern ZONE_NAME = Pattern.compile("(.*[0-9Mm]) ([A-Za-z]+/[-+/\\w]+|[A-Z]{2,4}T)");

    private static final String YEAR_DIGITS = "(19|20)[0-9]{2}";
    private static final String MONTH = "(0[1-9]|1[0-2])";
    private static final String DAY = "(0[1-9]|[12][0-9]|3[01])";
    private static final String HOUR = "([01][0-9]|2[0-3])";
    private static final Pattern DIGITS_ONLY = Pattern.compile(YEAR_DIGITS + MONTH + DAY + "([0-9]{6})?");

    /** 2401311334. As a Unix time it lies after 2036. */
    private static final String SHORT_YEAR_AND_MINUTES = "(2[1-9]|3[0-9])" + MONTH + DAY + HOUR + "[0-5][0-9]";

    /** Dates of digits that are also common as counts from 1970, and so need to be confirmed. */
    private static final Pattern DOUBTFUL_DIGITS =
            Pattern.compile(YEAR_DIGITS + MONTH + DAY + HOUR + "([0-5][0-9]([0-5][0-9]{4})?)?|(" + DAY + MONTH + "|"
                    + MONTH + DAY + ")(199|20[0-6])[0-9]|" + SHORT_YEAR_AND_MINUTES);

    private static final Pattern SIX_DIGITS =
            Pattern.compile("[0-9]{2}" + MONTH + DAY + "|(" + DAY + MONTH + "|" + MONTH + DAY + ")[0-9]{2}");

    /** A year with its day or its month, and a card payment's time, which has no year, in the months that give a likely date. */
    private static final List<Pattern> OTHER_DIGITS = Stream.of(
                    "20[0-3][0-9][0-3][0-9]{2}", "20[0-3][0-9]" + MONTH, "1[0-2]" + DAY + HOUR + "([0-5][0-9]){2}")
            .map(Pattern::compile)
            .toList();

    /** Fewer counts from 1970 may all have one of those forms by chance. */
    private static final int CONVINCING_ROWS = 10;

    /** Whether the first rows hold dates such as 24-Jan-31, which are read so only because the user said it. */
    final boolean putsYearBeforeNamedMonth;

    private final @Nullable Order order;

    /** Dates with dots have the day first, unless they show otherwise or the user says so. */
    private final @Nullable Order orderOfDots;

    /** Likewise for 31-Jan-24. */
    private final @Nullable Order orderOfNames;

    private final DateTimeFormatter format;
    private final ZoneId zone;

    Dates(List<String> values, FileOptions options) {
        zone = options.zoneOrUtc();
        List<Matcher> dates = matching(ANY_ORDER, values);
        order = options.dateOrder != null ? options.dateOrder : orderOf(dates);
        orderOfDots = order != null || yearMayBeFirst(dates) ? order : Order.DMY;
        List<Matcher> named = matching(NAMED_MONTH, values);
        boolean firstIsSteadier = distinct(named, 1) < distinct(named, 4)
                && areMost(named, date -> date.group(1).matches("[12][0-9]"));
        boolean inDoubt = yearMayBeFirst(named) && (firstIsSteadier || options.dateOrder == Order.YMD);
        orderOfNames = inDoubt ? options.dateOrder : Order.DMY;
        putsYearBeforeNamedMonth = orderOfNames == Order.YMD && !named.isEmpty();
        format = format(order, orderOfDots, orderOfNames);
    }

    private static List<Matcher> matching(Pattern form, List<String> values) {
        return values.stream().map(form::matcher).filter(Matcher::matches).toList();
    }

    static boolean looksLikeDate(String value) {
        return DATE.matcher(value).matches();
    }

    /** Also takes the forms that an id could have too. */
    static boolean looksLikeAnyDate(String value) {
        return looksLikeDate(value)
                || looksLikeDigitsOfDate(value)
                || ANY_ORDER.matcher(value).matches();
    }

    /** Tells whether a value is a date with no time of day, or at midnight, as databases and data frames write dates. */
    static boolean looksLikeWholeDay(String value) {
        if (Sample.isNumber(value)) {
            return looksLikeDigitsOfDate(value) ? value.matches(".{8}0*") : TimeScale.looksLikeWholeDays(value);
        }
        String clock = clockOf(value);
        return looksLikeAnyDate(value)
                && (clock.isEmpty() || MIDNIGHT.matcher(clock).matches());
    }

    static boolean isOnTheHour(String value) {
        return clockOf(value).matches("[0-9]+:[03]0(:00(\\.0+)?)?");
    }

    /** Returns a date's time of day as it is written, or nothing. */
    static String clockOf(String value) {
        Matcher clock = CLOCK_IN_DATE.matcher(DateSpellings.usual(value));
        return clock.find() ? clock.group() : "";
    }

    static boolean hasZone(String value) {
        String text = DateSpellings.usual(value);
        Matcher clock = CLOCK_IN_DATE.matcher(text);
        return clock.find() && clock.end() < text.length();
    }

    /** Puts a time of day after a date, or in the place of its midnight. */
    static String withTimeOfDay(String date, String timeOfDay) {
        String text = DateSpellings.usual(date);
        Matcher clock = CLOCK_IN_DATE.matcher(text);
        if (!clock.find()) {
            return text.replaceFirst("^([0-9]{8})0+$", "$1") + " " + timeOfDay;
        }
        if (!MIDNIGHT.matcher(clock.group()).matches()) {
            throw new IllegalArgumentException("the date " + Excerpts.quote(date) + " has a time of day of its own");
        }
        return text.substring(0, clock.start()) + timeOfDay + (hasZone(timeOfDay) ? "" : text.substring(clock.end()));
    }

    static boolean looksLikeTimeOfDay(String value) {
        return TIME_OF_DAY.matcher(value.replace('\u202f', ' ')).matches();
    }

    /** Spreadsheets and data frames put the first day that they know before a time of day. */
    static String withoutStandInDate(String time) {
        return STAND_IN_DATE.matcher(time).replaceFirst("");
    }

    /** Respells a time of day such as 15.30, 15.30.45 or 15h30. */
    static String withColons(String clock) {
        return OTHER_CLOCK.matcher(clock).matches() ? clock.replace('.', ':').replace('h', ':') : clock;
    }

    static boolean looksLikeDigitsOfClock(String value) {
        return value.matches("[0-9]{1,6}");
    }

    /** Tells whether a number could be a date such as 20240131, perhaps with six digits for the time of day. */
    static boolean looksLikeDigitsOfDate(String value) {
        return DIGITS_ONLY.matcher(value).matches();
    }

    /** Tells whether a number could be a date such as 2024013113 or 31012024. */
    static boolean couldBeDigitsOfDate(String value) {
        return DOUBTFUL_DIGITS.matcher(value).matches();
    }

    static boolean couldBeShortDigitsOfDate(String value) {
        return SIX_DIGITS.matcher(value).matches();
    }

    /** Tells whether all of a column's numbers could be dates in one form that no order of their parts describes. */
    static boolean couldAllBeOtherDigits(List<String> values) {
        return values.size() >= CONVINCING_ROWS
                && !values.stream().allMatch(value -> value.endsWith("00"))
                && OTHER_DIGITS.stream().anyMatch(form -> values.stream().allMatch(form.asMatchPredicate()));
    }

    /** Returns the order that the dates prove, if there is one. One that is wrong in any order proves nothing. */
    private static @Nullable Order orderOf(List<Matcher> dates) {
        boolean monthFirst = dates.stream().anyMatch(date -> isOnlyDayAndMonth(date.group(3), date.group(1)));
        if (monthFirst == dates.stream().anyMatch(date -> isOnlyDayAndMonth(date.group(1), date.group(3)))) {
            return null;
        }
        // 14/05/24 could start with the year too, but a year changes less often than a day.
        boolean yearLast = areMost(dates, date -> date.group(4).length() == 4)
                || (distinct(dates, 4) < distinct(dates, 1) && !yearMayBeFirst(dates));
        return monthFirst ? Order.MDY : yearLast ? Order.DMY : null;
    }

    private static boolean isOnlyDayAndMonth(String day, String month) {
        return Integer.parseInt(day) > 12 && Integer.parseInt(day) <= 31 && Integer.parseInt(month) <= 12;
    }

    /** A year changes less often than the day and the month. A few days show nothing, and 24.03.15 may well be of 2024. */
    private static boolean yearMayBeFirst(List<Matcher> all) {
        // One odd value, such as a database's 00.00.00, proves nothing about the others.
        List<Matcher> dates =
                all.stream().filter(date -> date.group(4).matches(DAY)).toList();
        long firsts = distinct(dates, 1);
        return 2 * dates.size() >= all.size()
                && (firsts < distinct(dates, 4)
                        || Math.max(2, firsts) <= distinct(dates, 3)
                        || dates.stream().allMatch(date -> date.group(1).matches("2[0-9]")));
    }

    private static boolean areMost(List<Matcher> dates, Predicate<Matcher> test) {
        return 2 * dates.stream().filter(test).count() > dates.size();
    }

    private static long distinct(List<Matcher> dates, int part) {
        return dates.stream().map(date -> date.group(part)).distinct().count();
    }

    /** Each way to write the date is an optional section, of which one fits. */
    private static DateTimeFormatter format(
            @Nullable Order order, @Nullable Order orderOfDots, @Nullable Order orderOfNames) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        builder.appendPattern("[uuuu-M-d][uuuu/M/d][uuuu.M.d]");
        String yearFirst = (order == Order.YMD ? "-M-d|/M/d|.M.d|" : "") + (orderOfNames == Order.YMD ? "-MMM-d" : "");
        for (String afterYear : StringUtils.split(yearFirst, '|')) {
            builder.optionalStart()
                    .appendValueReduced(YEAR, 2, 2, 1970)
                    .appendPattern(afterYear)
                    .optionalEnd();
        }
        String ordered = (order == Order.DMY ? "|d/M/|d-M-" : order == Order.MDY ? "|M/d/|M-d-" : "")
                + (orderOfDots == Order.DMY ? "|d.M." : orderOfDots == Order.MDY ? "|M.d." : "")
                + (orderOfNames == null || orderOfNames == Order.YMD ? "" : "|d-MMM-");
        for (String beforeYear : ("d MMM |d MMMM |MMM d[,] |MMMM d[,] " + ordered).split("\\|", -1)) {
            builder.appendPattern("[" + beforeYear)
                    .appendValueReduced(YEAR, 2, 4, 1970)
                    .optionalEnd();
        }
        return builder.optionalStart()
                .appendValue(YEAR, 4)
                .appendPattern("MMdd[HHmmss]][,]['T'][ ][h:mm[:ss[")
                .appendFraction(NANO_OF_SECOND, 1, 9, true)
                .appendPattern("]][ ]a][H:mm[:ss[")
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
        String usual = DateSpellings.usual(text);
        return format.parseUnresolved(usual, position) != null && position.getIndex() == usual.length();
    }

    /** Reads a date of digits, in the order that the user gave. */
    long parseDigits(String digits) {
        String year = digits.length() == 6 || digits.matches(SHORT_YEAR_AND_MINUTES) ? "(..)" : "(....)";
        String date = order == null || order == Order.YMD || (digits.length() > 6 && looksLikeDigitsOfDate(digits))
                ? digits.replaceFirst("^" + year + "(..)(..)", "$1-$2-$3 ")
                : digits.replaceFirst("^(..)(..)" + year, "$1/$2/$3 ");
        int space = date.indexOf(' ');
        String clock = date.substring(space + 1);
        try {
            return parse(date.substring(0, space + 1) + (clock.isEmpty() ? "0:00" : clockOfDigits(clock)));
        } catch (IllegalArgumentException | CommandFailure e) {
            throw new IllegalArgumentException("the time " + Excerpts.quote(digits) + " is no date like the others", e);
        }
    }

    /** Spells out HH, HHMM, HHMMSS or HHMMSSmmm. */
    static String clockOfDigits(String digits) {
        return StringUtils.rightPad(digits, digits.length() % 2 == 0 ? 9 : 0, '0')
                .replaceFirst("^(..)(..)(..)(...)$", "$1:$2:$3.$4");
    }

    /**
     * Returns milliseconds since 1970.
     *
     * @throws IllegalArgumentException if the text is no date
     * @throws CommandFailure if it could be several
     */
    long parse(String text) {
        try {
            return parseUsual(text);
        } catch (DateTimeException | ArithmeticException plain) {
            return parseUnusual(text);
        }
    }

    private long parseUsual(String text) {
        TemporalAccessor parsed = format.parse(text);
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        if (offset != null
                && HOUR_AFTER_A_HYPHEN.matcher(text).matches()
                && parsed.query(TemporalQueries.localTime()) == null) {
            throw new DateTimeException("What follows the date may be a time of day, and no offset");
        }
        ZoneId named = offset != null ? offset : Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
        LocalDateTime local = localOf(parsed);
        Instant time = local.atZone(named).toInstant();
        // To Java, CET is a region with summer time. In a file it may also be the name of the winter's offset.
        if (parsed.query(TemporalQueries.zoneId()) != null
                && named.getId().matches("[A-Z]ET")
                && named.getRules().isDaylightSavings(time)) {
            ZonedDateTime inWinter = local.atZone(zoneCalled(named.getId(), local, "the time " + Excerpts.quote(text)));
            time = zone.getRules().isValidOffset(local, inWinter.getOffset()) ? inWinter.toInstant() : time;
        }
        return time.toEpochMilli();
    }

    private static LocalDateTime localOf(TemporalAccessor parsed) {
        return LocalDate.from(parsed)
                .atTime(Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT));
    }

    private long parseUnusual(String text) {
        String time = "the time " + Excerpts.quote(text);
        try {
            String usual = DateSpellings.usual(text);
            Matcher named = ZONE_NAME.matcher(usual);
            if (!named.matches()) {
                return parseUsual(usual);
            }
            LocalDateTime local = localOf(format.parse(named.group(1)));
            return local.atZone(zoneCalled(named.group(2), local, time))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            Matcher parts = ANY_ORDER.matcher(text);
            if (orderOfNames == null && NAMED_MONTH.matcher(text).matches()) {
                throw new CommandFailure(time + " could be two dates. Add --date-order dmy or ymd", e);
            }
            if (!parts.matches()) {
                throw new IllegalArgumentException(time + " is not a number or a date such as 2024-01-31 12:00:00", e);
            }
            throw (parts.group(2).equals(".") ? orderOfDots : order) == null
                    ? new CommandFailure(time + " could be several dates. Add --date-order dmy, mdy or ymd", e)
                    : new IllegalArgumentException(time + " is no date in the others' order. See --date-order", e);
        }
    }

    /** An abbreviation such as CST or IST stands for several zones, so it is read only as a name of the user's. */
    private ZoneId zoneCalled(String name, LocalDateTime local, String time) {
        if (name.contains("/") || name.equals("GMT")) {
            return ZoneId.of(name);
        }
        TimeZone given = TimeZone.getTimeZone(zone);
        ZoneOffset standard =
                zone.getRules().getStandardOffset(local.atZone(zone).toInstant());
        for (boolean summer : new boolean[] {false, true}) {
            if (name.equals(given.getDisplayName(summer, TimeZone.SHORT, Locale.US))) {
                return ZoneOffset.ofTotalSeconds(
                        standard.getTotalSeconds() + (summer ? given.getDSTSavings() / 1000 : 0));
            }
        }
        throw new IllegalArgumentException(
                time + " ends in an abbreviation. Name its zone, as in --zone America/New_York for EST and EDT");
    }
}
