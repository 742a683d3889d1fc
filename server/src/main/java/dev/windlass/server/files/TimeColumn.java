package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.files.LinkFile.Timing;
import dev.windlass.server.text.Excerpts;
import dev.windlass.server.text.Times;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** Reads the times of one column, as numbers or as dates. */
final class TimeColumn {
    private final int column;
    private final boolean important;
    private final NumericTimes numbers;
    private final Dates dates;
    private final ZoneId zone;
    private final boolean numbersAreDates;
    private final boolean unitIsKnown;
    private final String description;

    /** A smaller number gives the same result in every unit, so it needs none. */
    private final double harmlessBelow;

    /** @param sameUntil the time before which all times give the command the same result */
    TimeColumn(Columns columns, Layout layout, Timing timing, Duration sameUntil) {
        harmlessBelow = Math.clamp(sameUntil.toMillis() / 1000.0, Double.MIN_VALUE, NumericTimes.EXCEL_1970_DAYS);
        FileOptions options = layout.options();
        column = columns.of(Role.TIME);
        important = timing != Timing.UNIMPORTANT;
        List<String> values = layout.body().values(column);
        Optional<TimeScale> stated =
                Optional.ofNullable(options.timeScale).or(() -> TimeScale.ofName(columns.nameOf(Role.TIME)));
        List<String> sampled = values.stream().filter(Sample::isNumber).toList();
        Optional<TimeScale> sized = stated.isPresent() ? Optional.empty() : TimeScale.ofSizes(sampled);
        boolean ownForm = columns.haveOwnNames() && TimeScale.areSmallAndWhole(sampled);
        Optional<TimeScale> scale =
                stated.or(() -> sized).or(() -> ownForm ? Optional.of(TimeScale.MS) : Optional.empty());
        unitIsKnown = scale.isPresent();
        numbersAreDates =
                stated.isEmpty() && !values.isEmpty() && values.stream().allMatch(Dates::looksLikeDigitsOfDate);
        numbers = new NumericTimes(scale.orElse(TimeScale.MS), sized.isPresent(), options.zone);
        dates = new Dates(values, options);
        zone = options.zone;
        String form = !numbersAreDates && layout.body().mostly(column, Sample::isNumber)
                ? scale.map(TimeScale::words).orElse("numbers of no known unit")
                : "dates, %s unless they say otherwise"
                        .formatted(options.zone.equals(ZoneOffset.UTC) ? "UTC" : options.zone);
        description = column == Columns.NONE ? "no time" : columns.describe(Role.TIME) + " as " + form;
    }

    /**
     * Returns a row's time in milliseconds since 1970, or 0 if the file has none.
     *
     * @throws IllegalArgumentException if the row is to be refused
     * @throws CommandFailure if the time matters, and its unit is not known
     */
    long read(Row row) {
        long millis = column == Columns.NONE ? 0 : parse(row);
        if (millis < 0 && important) {
            throw Times.before1970(row.text(column));
        }
        return millis;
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

    String describe() {
        return description;
    }
}
