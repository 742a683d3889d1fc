package dev.windlass.server.files;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Reads the times of one column, as numbers or as dates. */
final class TimeColumn {
    private final int column;
    private final NumericTimes numbers;
    private final Dates dates;
    private final IsoTimes isoTimes;
    private final boolean numbersAreDates;
    private final String description;

    TimeColumn(int column, String name, Sample body, FileOptions options) {
        this.column = column;
        List<String> values = body.values(column);
        numbersAreDates = options.timeScale == null
                && !values.isEmpty()
                && values.stream().allMatch(Dates::looksLikeDigitsOfDate);
        numbers = NumericTimes.detect(name, values, options);
        dates = new Dates(values, options);
        isoTimes = new IsoTimes(dates::parse);
        description = !numbersAreDates && body.mostly(column, Sample::isNumber)
                ? numbers.scale().words()
                : "dates, " + nameOf(options.zone) + " unless they say otherwise";
    }

    private static String nameOf(ZoneId zone) {
        return zone.equals(ZoneOffset.UTC) ? "UTC" : zone.getId();
    }

    /** Returns a row's time in milliseconds since 1970, or throws a message for the user. */
    long read(Row row) {
        int offset = row.offset(column);
        int length = row.length(column);
        long millis = numbersAreDates ? -1 : numbers.parsePlain(row.bytes(), offset, length);
        if (millis >= 0) {
            return millis;
        }
        millis = isoTimes.parse(row.bytes(), offset, length);
        if (millis != IsoTimes.NOT_ISO) {
            return millis;
        }
        String text = row.text(column).strip();
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the time is missing");
        }
        return !numbersAreDates && Sample.isNumber(text) ? numbers.parse(text) : dates.parse(text);
    }

    String describe() {
        return description;
    }
}
