package dev.windlass.server.files;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the times of one column, as numbers or as dates. */
final class TimeColumn {
    /** With two groups of thousands or more, their mark cannot be the decimal one. */
    private static final Pattern GROUPED =
            Pattern.compile("[0-9]{1,3}([,.' \u00a0\u202f])[0-9]{3}(\\1[0-9]{3})+((?!\\1)[.,][0-9]+)?");

    private final int column;
    private final NumericTimes numbers;
    private final Dates dates;
    private final IsoTimes isoTimes;
    private final boolean numbersAreDates;
    private final String description;

    TimeColumn(int column, String name, Sample body, FileOptions options) {
        this.column = column;
        List<String> values =
                body.values(column).stream().map(TimeColumn::ungrouped).toList();
        numbersAreDates = options.timeScale == null
                && !values.isEmpty()
                && values.stream().allMatch(Dates::looksLikeDigitsOfDate);
        numbers = NumericTimes.detect(name, values, options);
        dates = new Dates(values, options);
        isoTimes = new IsoTimes(dates::parse);
        description = !numbersAreDates && body.mostly(column, value -> Sample.isNumber(ungrouped(value)))
                ? numbers.scale().words()
                : "dates, " + nameOf(options.zone) + " unless they say otherwise";
    }

    private static String ungrouped(String value) {
        Matcher grouped = GROUPED.matcher(value);
        return grouped.matches() ? value.replace(grouped.group(1), "") : value;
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
        String text = ungrouped(row.text(column).strip());
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the time is missing");
        }
        return !numbersAreDates && Sample.isNumber(text) ? numbers.parse(text) : dates.parse(text);
    }

    String describe() {
        return description;
    }
}
