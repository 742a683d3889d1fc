package dev.windlass.text;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations written as a whole number and a unit: {@code 500ms}, {@code 2s}, {@code 1m}, {@code 1h}, {@code 1d}. */
public final class Durations {
    private record Unit(String symbol, long millis) {}

    private static final List<Unit> UNITS = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("m", 60_000),
            new Unit("s", 1_000),
            new Unit("ms", 1));

    /** Eleven digits of days still fit a long of milliseconds. */
    private static final Pattern SPELLING = Pattern.compile("([0-9]{1,11})([a-z]+)");

    private Durations() {}

    /** Reads a duration, or throws an {@link IllegalArgumentException} that a user can be shown. */
    public static Duration parse(String text) {
        Matcher matcher = SPELLING.matcher(text);
        if (matcher.matches()) {
            for (Unit unit : UNITS) {
                if (unit.symbol().equals(matcher.group(2))) {
                    return Duration.ofMillis(Long.parseLong(matcher.group(1)) * unit.millis());
                }
            }
        }
        throw new IllegalArgumentException(Excerpts.quote(text) + " is not a duration such as 500ms, 2s, 1m, 1h or 1d");
    }

    /** Writes a duration for a reader, as a rounded number of the largest unit of which it has two. */
    public static String roughly(Duration duration) {
        long millis = duration.toMillis();
        Unit unit = UNITS.stream()
                .filter(each -> millis >= 2 * each.millis())
                .findFirst()
                .orElse(UNITS.getLast());
        return Math.round((double) millis / unit.millis()) + unit.symbol();
    }

    /** Writes a duration in the largest unit that divides it. */
    public static String format(Duration duration) {
        long millis = duration.toMillis();
        return UNITS.stream()
                .filter(unit -> millis >= unit.millis() && millis % unit.millis() == 0)
                .map(unit -> millis / unit.millis() + unit.symbol())
                .findFirst()
                .orElse("0s");
    }
}
