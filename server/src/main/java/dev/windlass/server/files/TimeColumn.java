package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.files.LinkFile.Timing;
import dev.windlass.server.text.Excerpts;
import dev.windlass.server.text.IsoTimes;
import dev.windlass.server.text.Times;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the times of one column, as numbers or as dates. */
final class TimeColumn {
    final String description;

    private final int column;
    private final int timeOfDay;
    private final boolean important;
    private final boolean ignored;
    private final boolean mayBeEmpty;
    private final NumericTimes numbers;
    private final Dates dates;
    private final ZoneId zone;
    private final boolean numbersAreDates;
    private final boolean unitIsKnown;

    /** The columns of accounts whose ids mostly have digits. */
    private final List<Integer> numberedIds;

    /** A smaller number gives the same result in every unit, so it needs none. */
    private final double harmlessBelow;

    /** @param sameUntil the time before which all times give the command the same result */
    TimeColumn(Columns columns, Layout layout, Timing timing, Duration sameUntil) {
        harmlessBelow = Math.clamp(sameUntil.toMillis() / 1000.0, Double.MIN_VALUE, NumericTimes.EXCEL_1970_DAYS);
        FileOptions options = layout.options();
        column = columns.of(Role.TIME);
        timeOfDay = columns.of(Role.TIME_OF_DAY);
        important = timing != Timing.UNIMPORTANT;
        numberedIds = Stream.of(columns.of(Role.SRC), columns.of(Role.DST))
                .filter(id -> layout.body().mostly(id, TimeColumn::hasDigit))
                .toList();
        List<String> values = layout.body().values(column);
        mayBeEmpty = values.isEmpty() && timing != Timing.REQUIRED;
        Optional<TimeScale> stated =
                Optional.ofNullable(options.timeScale).or(() -> TimeScale.ofName(columns.nameOf(Role.TIME)));
        List<String> sampled = values.stream().filter(Sample::isNumber).toList();
        boolean exported =
                columns.nameOf(Role.KIND).equals("kind") && sampled.stream().allMatch(TimeScale::couldBeExported);
        boolean own = columns.haveOwnNames() && (exported || TimeScale.areSmallAndWhole(sampled));
        Optional<TimeScale> scale = stated.or(() -> own ? Optional.of(TimeScale.MS) : TimeScale.ofSizes(sampled));
        // Only a replay that counts from 0 has times of any size. Elsewhere, one of another size is a mistake.
        boolean replay = own && sampled.stream().anyMatch(time -> !TimeScale.MS.isRecent(TimeScale.magnitude(time)));
        unitIsKnown = scale.isPresent();
        numbersAreDates =
                stated.isEmpty() && !values.isEmpty() && values.stream().allMatch(Dates::looksLikeDigitsOfDate);
        numbers =
                new NumericTimes(scale.orElse(TimeScale.MS), stated.isEmpty() && unitIsKnown && !replay, options.zone);
        dates = new Dates(values, options);
        zone = options.zone;
        boolean numeric = !numbersAreDates && layout.body().mostly(column, Sample::isNumber);
        String asDates = "dates, %s unless they say otherwise".formatted(zone.equals(ZoneOffset.UTC) ? "UTC" : zone);
        String form = numeric ? scale.map(unit -> unit.words).orElse("numbers of no known unit") : asDates;
        // Failing at every row would cost many times more than reading it.
        ignored = column == Columns.NONE
                || (!important && !numeric && !layout.body().mostly(column, dates::canParse));
        description = ignored ? "no time" : columns.describe(Role.TIME) + " as " + form;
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
            if (important || row.cells() <= column || numberedIds.stream().anyMatch(id -> !hasDigit(row.text(id)))) {
                throw e;
            }
            return 0;
        }
    }

    private static boolean hasDigit(String text) {
        return text.chars().anyMatch(Character::isDigit);
    }

    private long parse(Row row) {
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
        if (timeOfDay != Columns.NONE && !text.contains(":")) {
            text += " " + row.text(timeOfDay);
        }
        return !numbersAreDates && Sample.isNumber(text)
                ? ifUnitIsKnown(numbers.parse(text), row)
                : Times.parseWithinJdkLimits(text, dates::parse);
    }

    private long ifUnitIsKnown(long millis, Row row) {
        if (!unitIsKnown && important && TimeScale.magnitude(row.text(column).strip()) >= harmlessBelow) {
            throw new CommandFailure("line %d: the time %s could count seconds, milliseconds or a spreadsheet's days."
                            .formatted(row.line(), Excerpts.quote(row.text(column)))
                    + " Add --time-unit s, --time-unit ms or --time-unit excel, or --time none if it is no time");
        }
        return unitIsKnown ? millis : 0;
    }
}
