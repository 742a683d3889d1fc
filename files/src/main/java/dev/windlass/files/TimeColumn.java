package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.files.LinkFile.Timing;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.IsoTimes;
import dev.windlass.text.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Reads the times of one column, as numbers or as dates. */
final class TimeColumn {
    final String description;

    /** Whether the first rows hold dates on which the result depends. */
    final boolean needsDates;

    private final int column;
    private final int timeOfDay;
    private final boolean important;
    private final boolean ignored;
    private final boolean mayBeEmpty;
    private final NumericTimes numbers;
    private final Dates dates;
    private final ZoneId zone;
    private final boolean numbersAreDates;
    private final boolean holdsNumbers;
    private final boolean unitIsKnown;

    /** Whether the first times are all 0, which shows no unit. */
    private final boolean onlyZeros;

    /** The length of a time of day that is written as digits, with the zeros that may have been dropped before it. */
    private final int clockDigits;

    /** The columns of accounts whose ids mostly have digits. */
    private final List<Integer> numberedIds;

    /** A number below this gives the same result in every unit of time, so its unit need not be known. */
    private final double harmlessBelow;

    /** @param sameUntil the time before which all times give the command the same result */
    TimeColumn(Columns columns, Layout layout, Timing timing, Duration sameUntil) {
        this(columns.of(Role.TIME), columns, layout, timing, sameUntil);
    }

    /** Reads any column of times. {@code --time-unit} and {@code --time-of-day} are only for that of the row's own time. */
    static TimeColumn toCompare(int column, Columns columns, Layout layout) {
        return new TimeColumn(column, columns, layout, Timing.REQUIRED, Duration.ZERO);
    }

    private TimeColumn(int column, Columns columns, Layout layout, Timing timing, Duration sameUntil) {
        harmlessBelow = Math.clamp(sameUntil.toMillis() / 1000.0, Double.MIN_VALUE, NumericTimes.EXCEL_1970_DAYS);
        FileOptions options = layout.options();
        this.column = column;
        boolean isRowsTime = column == columns.of(Role.TIME);
        timeOfDay = isRowsTime ? columns.of(Role.TIME_OF_DAY) : Columns.NONE;
        important = timing.isImportant();
        numberedIds = Stream.of(columns.of(Role.SRC), columns.of(Role.DST))
                .filter(id -> layout.body().mostly(id, Sample::hasDigit))
                .toList();
        List<String> values = layout.body().values(column);
        mayBeEmpty = values.isEmpty() && timing != Timing.REQUIRED;
        Optional<TimeScale> stated = Optional.ofNullable(isRowsTime ? options.timeScale : null)
                .or(() -> TimeScale.ofName(columns.nameOf(column)));
        // Zeros stand for no time as often as for the first, and are the same in every unit.
        List<String> telling =
                values.stream().filter(value -> !value.matches("0+")).toList();
        onlyZeros = stated.isEmpty() && telling.isEmpty() && !values.isEmpty();
        List<String> sampled =
                (onlyZeros ? values : telling).stream().filter(Sample::isNumber).toList();
        boolean exported =
                columns.nameOf(Role.KIND).equals("kind") && sampled.stream().allMatch(TimeScale::couldBeExported);
        boolean own = isRowsTime && columns.haveOwnNames() && (exported || TimeScale.areSmallAndWhole(sampled));
        Optional<TimeScale> scale = stated.or(() -> own ? Optional.of(TimeScale.MS) : TimeScale.ofSizes(sampled));
        // Only a replay that counts from 0 has times of any size. Elsewhere, one of another size is a mistake.
        boolean replay = own && sampled.stream().anyMatch(time -> !TimeScale.MS.isRecent(TimeScale.magnitude(time)));
        unitIsKnown = scale.isPresent();
        boolean couldBeDates =
                mostly(telling, Dates::couldBeDigitsOfDate) || mostly(telling, Dates::couldBeShortDigitsOfDate);
        numbersAreDates = stated.isEmpty()
                && (mostly(telling, Dates::looksLikeDigitsOfDate) || (couldBeDates && options.dateOrder != null));
        if (!numbersAreDates && stated.isEmpty() && important) {
            refuseOtherReadings(telling, couldBeDates, scale);
        }
        zone = options.zoneOrUtc();
        numbers = new NumericTimes(scale.orElse(TimeScale.MS), stated.isEmpty() && unitIsKnown && !replay, zone);
        dates = new Dates(values, options);
        int longest = layout.body().values(timeOfDay).stream()
                .filter(Dates::looksLikeDigitsOfClock)
                .mapToInt(String::length)
                .max()
                .orElse(0);
        clockDigits = longest + longest % 2;
        boolean numeric = !numbersAreDates && layout.body().mostly(column, Sample::isNumber);
        String asDates = "dates, %s unless they say otherwise".formatted(zone.equals(ZoneOffset.UTC) ? "UTC" : zone);
        holdsNumbers = numeric;
        String form = numeric ? scale.map(unit -> unit.words).orElse("numbers of no known unit") : asDates;
        // A column of unimportant times that cannot be parsed is ignored, since failing at every row would cost many
        // times more than reading it.
        ignored = column == Columns.NONE
                || (!important && !numeric && !numbersAreDates && !layout.body().mostly(column, dates::canParse));
        description = ignored ? "no time" : columns.describe(Role.TIME) + " as " + form;
        needsDates = important && !ignored && !numeric && !values.isEmpty();
    }

    /** Stops a file whose numbers have no stated unit, and may well not count from 1970 in the one that they suggest. */
    private static void refuseOtherReadings(List<String> times, boolean couldBeDates, Optional<TimeScale> scale) {
        List<String> numbers = times.stream().filter(Sample::isNumber).toList();
        if (couldBeDates) {
            throw new CommandFailure("times such as %s could be dates, or count from 1970. Add --date-order ymd, dmy or"
                            .formatted(Excerpts.quote(times.getFirst()))
                    + " mdy if they are dates, or else --time-unit s or --time-unit ms");
        }
        boolean mostAreNumbers = mostly(times, Sample::isNumber);
        if (Dates.couldAllBeOtherDigits(times)
                || (mostAreNumbers && scale.isPresent() && TimeScale.couldBeSpreadsheetDays(numbers))) {
            throw new CommandFailure("times such as %s could be dates, or count from 1970. Add --time-unit s,"
                            .formatted(Excerpts.quote(numbers.getFirst()))
                    + " --time-unit ms or --time-unit excel, or convert other dates to the form 2024-01-31 12:00:00");
        }
        if (mostAreNumbers && scale.isPresent() && mostly(numbers, scale.get()::givesUnlikelyDate)) {
            TimeScale unit = scale.get();
            String example =
                    numbers.stream().filter(unit::givesUnlikelyDate).findFirst().orElseThrow();
            throw new CommandFailure(
                    ("times such as %s lie before September 2001 or over a year ahead as %s since 1970, so"
                                    + " they may count from another day. If they do, convert them. If not, add --time-unit %s")
                            .formatted(
                                    Excerpts.quote(example),
                                    unit.words,
                                    unit.name().toLowerCase(Locale.ROOT)));
        }
    }

    boolean putsYearBeforeNamedMonth() {
        return dates.putsYearBeforeNamedMonth;
    }

    private static boolean mostly(List<String> values, Predicate<String> test) {
        return 2 * values.stream().filter(test).count() > values.size();
    }

    /**
     * Returns a row's time in milliseconds since 1970, or 0 if the file has none.
     *
     * @throws IllegalArgumentException if the row is to be refused
     * @throws CommandFailure if the time matters, and its unit is not known
     */
    long read(Row row) {
        try {
            long millis = ignored || (mayBeEmpty && row.length(column) == 0) ? 0 : parse(row);
            if (millis < 0) {
                throw Times.before1970(row.text(column));
            }
            return millis;
        } catch (IllegalArgumentException | CommandFailure e) {
            // A row that ends before the time's cell, or has a word for an id too, is a title or a footer, or was cut.
            if (important || row.cells() <= column || numberedIds.stream().anyMatch(id -> !row.hasDigit(id))) {
                throw e;
            }
            return 0;
        }
    }

    /** Like {@link #read}, for a time that is only compared, such as a date of birth. */
    long readAlsoBefore1970(Row row) {
        return parse(row);
    }

    /**
     * Parses the time in a condition, which is a date or a number. A number is read in the column's unit if that is plausible, and
     * otherwise as a date in digits or a Unix time.
     *
     * @throws IllegalArgumentException if it is neither
     */
    long parseLimit(String text) {
        if (!Sample.isNumber(text)) {
            byte[] utf8 = text.getBytes(UTF_8);
            long millis = IsoTimes.parse(utf8, 0, utf8.length, zone);
            return millis != IsoTimes.NOT_ISO ? millis : Times.parseWithinJdkLimits(text, dates::parse);
        }
        if (holdsNumbers && !numbers.isOutOfScale(TimeScale.magnitude(text))) {
            return numbers.parse(text);
        }
        if (numbersAreDates
                ? !TimeScale.looksLikeUnixTime(text) || Dates.couldBeDigitsOfDate(text)
                : Dates.looksLikeDigitsOfDate(text)) {
            return dates.parseDigits(text);
        }
        return TimeScale.ofSizes(List.of(text))
                .orElseThrow(() -> new IllegalArgumentException(
                        Excerpts.quote(text) + " is no time such as 2026-01-31 or 2026-01-31T12:00:00Z"))
                .toMillis(text);
    }

    private long parse(Row row) {
        if (timeOfDay == Columns.NONE) {
            return parseAlone(row);
        }
        String date = row.text(column).strip();
        if (date.isEmpty() || (Sample.isNumber(date) && !Dates.looksLikeDigitsOfDate(date))) {
            date = dayAt(parseAlone(row), date);
        }
        return Times.parseWithinJdkLimits(Dates.withTimeOfDay(date, clockOf(row)), dates::parse);
    }

    private String dayAt(long millis, String text) {
        return Stream.of(zone, ZoneOffset.UTC)
                .map(Instant.ofEpochMilli(millis)::atZone)
                .filter(time -> time.toLocalTime().equals(LocalTime.MIDNIGHT))
                .map(time -> time.toLocalDate().toString())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the date " + Excerpts.quote(text) + " has a time of day of its own"));
    }

    private String clockOf(Row row) {
        String clock =
                Dates.withColons(Dates.withoutStandInDate(row.text(timeOfDay).strip()));
        if (clock.isEmpty()) {
            throw new IllegalArgumentException("the time of day is missing");
        }
        if (clockDigits == 0 || !Dates.looksLikeDigitsOfClock(clock)) {
            return clock;
        }
        if (clock.length() > clockDigits) {
            throw new CommandFailure("line %d: the time of day %s has more digits than the first rows' have."
                            .formatted(row.line(), Excerpts.quote(clock))
                    + " Export them with their leading zeros");
        }
        return Dates.clockOfDigits(StringUtils.leftPad(clock, clockDigits, '0'));
    }

    private long parseAlone(Row row) {
        int offset = row.offset(column);
        int length = row.length(column);
        long millis = numbersAreDates ? -1 : numbers.parsePlain(row.bytes(), offset, length);
        if (millis >= 0) {
            return ifUnitIsKnown(millis, row);
        }
        millis = IsoTimes.parse(row.bytes(), offset, length, zone);
        if (millis != IsoTimes.NOT_ISO) {
            return millis;
        }
        String text = row.text(column).strip();
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the time is missing");
        }
        if (!Sample.isNumber(text)) {
            return Times.parseWithinJdkLimits(text, dates::parse);
        }
        return numbersAreDates ? dates.parseDigits(text) : ifUnitIsKnown(numbers.parse(text), row);
    }

    private long ifUnitIsKnown(long millis, Row row) {
        boolean unclear = !unitIsKnown || (onlyZeros && !TimeScale.couldBeExported(row.text(column)));
        if (unclear && important && TimeScale.magnitude(row.text(column).strip()) >= harmlessBelow) {
            throw new CommandFailure("line %d: the time %s could count seconds, milliseconds or a spreadsheet's days."
                            .formatted(row.line(), Excerpts.quote(row.text(column)))
                    + " Add --time-unit s, --time-unit ms or --time-unit excel, or --time none if it is no time");
        }
        return unitIsKnown ? millis : 0;
    }
}
