package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Looks for more of a link's time in the other columns, so that all of it is used or the command stops. */
final class TimeParts {
    private static final Pattern NAME_OF_A_TIME =
            Pattern.compile(".*(time|ts|stamp|epoch|date|edat|edon)(utc|m?s)?|(time|ts|epoch|unix).*|.*ed");
    private static final Pattern NAME_OF_A_CLOCK =
            Pattern.compile(".*(time|hour|hhmm|hhmmss|zeit|heure|hora|stunde)(ofday|utc|local)?|hours|hr|hh?");
    private static final Pattern NAME_OF_A_SPAN = Pattern.compile(".*(duration|elapsed|length|wait|delay|spent).*");
    private static final Pattern NAME_OF_OTHER_NUMBERS =
            Pattern.compile(".*(zip|(zip|post|postal|sort)code|cents|salary)|lat|lon|lng|.*itude");
    private static final Pattern NAME_OF_MINUTES = Pattern.compile(".*minutes?|mins?|mm?");
    private static final Pattern NAME_OF_SECONDS = Pattern.compile("second|sec|ss?");
    private static final Pattern NAME_OF_UTC = Pattern.compile("(utc|gmt).*|.*(utc|gmt)");

    private static final Pattern CLOCK_DIGITS = Pattern.compile("([01][0-9]|2[0-3])([0-5][0-9])*");

    /** Matches times of day such as 15:30:45,000, 3:30 p.m., 15:30 Uhr, and a data frame's 0 days 15:30:45. */
    private static final Pattern CLOCK_WITH_EXTRAS =
            Pattern.compile("(0 days )?[0-2]?[0-9](:[0-5][0-9]){1,2}([.,:][0-9]+)?( ?[\\p{L}. ]{1,5})?");

    /** Matches times of day such as 15-30-45, 153045.0 from a data frame, and 153045000. */
    private static final Pattern RESPELLED_DIGITS =
            Pattern.compile("([0-9]{2})-([0-9]{2})-([0-9]{2})|([0-9]{1,6})\\.0|([0-9]{6})[0-9]{3}");

    private static final Pattern YEAR = Pattern.compile("(19|20)[0-9]{2}");

    /** Among fewer different numbers, it may be chance that none ends in 60 to 99. */
    private static final int CONVINCING_ENDINGS = 12;

    private static final int ROWS_FOR_AN_ODD_ONE = 20;
    private static final int DAY_SECONDS = 86_400;

    private final Columns columns;
    private final Layout layout;
    private final Sample body;
    private final FileOptions options;
    private final int time;

    TimeParts(Columns columns, Layout layout) {
        this.columns = columns;
        this.layout = layout;
        body = layout.body();
        options = layout.options();
        time = columns.of(Role.TIME);
    }

    void join() {
        if (options.timeOfDay == null) {
            findTimeOfDay();
        }
        if (options.time == null) {
            refuseOtherTimes();
        }
        refuseLooseParts();
        boolean local = !columns.holdsUnixTimes(time)
                && body.mostly(time, value -> Dates.looksLikeAnyDate(value) && !Dates.hasZone(value))
                && !body.mostly(columns.of(Role.TIME_OF_DAY), Dates::hasZone);
        if (local && options.zone == null) {
            if (options.time == null) {
                refuseAny(
                        free(this::holdsZonedTimes),
                        "the time with its zone, which %s lacks. Choose one with --time"
                                .formatted(columns.describe(time)));
            }
            refuseAny(
                    Stream.concat(
                                    Stream.of(time, columns.of(Role.TIME_OF_DAY))
                                            .filter(column -> ZoneSigns.areInName(columns.nameOf(column))),
                                    free(this::holdsZones).stream())
                            .toList(),
                    "the zone of the times. Convert the file so that each time has its offset, or add --zone Z if all"
                            + " are in one zone, such as UTC");
        }
    }

    /**
     * Returns the unused columns that pass a test. Columns from folders such as hour=13 count only if the time lacks a time of day,
     * since otherwise they just repeat it.
     */
    private List<Integer> free(IntPredicate test) {
        boolean lacksClock = body.mostly(
                time,
                value -> Dates.looksLikeAnyDate(value) && Dates.clockOf(value).isEmpty());
        return lacksClock || Row.isExtra(time) ? columns.freeWithFolders(test) : columns.free(test);
    }

    /**
     * Refuses a file that has further parts of the time in other columns, such as AM and PM. No option names those, so they would be
     * dropped silently.
     */
    private void refuseLooseParts() {
        int timeOfDay = columns.of(Role.TIME_OF_DAY);
        boolean halfDays = timeOfDay == Columns.NONE
                ? body.mostly(time, value -> isOfHalfADay(Dates.clockOf(value)))
                : body.mostly(timeOfDay, value -> isOfHalfADay(Dates.withColons(Dates.withoutStandInDate(value))));
        if (halfDays || options.time == null) {
            refuseAny(
                    free(column -> body.mostly(column, value -> value.matches("(?i)[AP]\\.?M\\.?"))),
                    "AM or PM for the time. Convert the file so that they stand together"
                            + (halfDays ? "" : ", or choose with --time"));
        }
        if (holdsSecondsOfTheDay(timeOfDay) || holdsOtherMeasures(timeOfDay)) {
            refuseAny(
                    List.of(timeOfDay),
                    "seconds or minutes since midnight, or decimal hours. Convert the file so that they read as 15:30:00");
        }
        if (body.mostly(timeOfDay, value -> value.matches("[0-9]{1,2}"))) {
            refuseAny(
                    sixtieths(NAME_OF_MINUTES),
                    "the minutes of the time. Convert the file so that they stand with the hour, as in 15:30");
        }
        if (body.mostly(timeOfDay, value -> value.matches("[0-9]{1,2}[:.h]?[0-9]{2}"))) {
            refuseAny(
                    sixtieths(NAME_OF_SECONDS),
                    "the seconds of the time. Convert the file so that they stand with the minutes, as in 15:30:00");
        }
    }

    private static boolean isOfHalfADay(String clock) {
        return clock.matches("(0?[1-9]|1[0-2])(:[0-9:.]+|([0-9]{2}){0,2})");
    }

    private List<Integer> sixtieths(Pattern name) {
        return free(column -> name.matcher(Role.plain(columns.nameOf(column))).matches()
                && body.mostly(column, value -> value.matches("[0-5]?[0-9]")));
    }

    /** Many of these read as a clock too, so it is not enough to refuse the rows of those that do not. */
    private boolean holdsOtherMeasures(int column) {
        List<String> values = body.values(column);
        long pastSixty = values.stream()
                .filter(value -> value.matches("[0-9]{1,2}\\.?[6-9][0-9]"))
                .count();
        boolean halfHours = values.size() >= CONVINCING_ENDINGS
                && values.stream().allMatch(value -> value.matches("[0-9]{1,2}\\.[05]0"))
                && values.stream().anyMatch(value -> value.endsWith("50"));
        return halfHours || (pastSixty > 1 && 10 * pastSixty > values.size());
    }

    private void findTimeOfDay() {
        boolean dateChosenAlone = options.time != null && free(this::holdsDays).isEmpty();
        List<Integer> clocks = free(this::couldHoldTimesOfDay);
        if (clocks.isEmpty() || dateChosenAlone) {
            return;
        }
        if (!body.mostly(time, Dates::looksLikeWholeDay)) {
            // A local midnight that was written in UTC.
            if (body.mostly(time, Dates::isOnTheHour) && body.values(time).size() > 1 && startsDaysAlike()) {
                throw unclear(clocks);
            }
            return;
        }
        if (clocks.size() > 1 || options.time != null || !belongsToTheDate(clocks.getFirst())) {
            throw unclear(clocks);
        }
        columns.take(Role.TIME_OF_DAY, clocks.getFirst());
    }

    /** Tells whether the times fall on at most two times of day, as local midnights do in UTC: one in winter and one in summer. */
    private boolean startsDaysAlike() {
        return body.values(time).stream().map(Dates::clockOf).distinct().count() <= 2;
    }

    private boolean holdsDays(int column) {
        return body.mostly(column, Dates::looksLikeAnyDate);
    }

    private boolean couldHoldTimesOfDay(int column) {
        String name = Role.plain(columns.nameOf(column));
        boolean named = NAME_OF_A_CLOCK.matcher(name).matches()
                && body.mostly(column, Sample::hasDigit)
                && !holdsMoments(column)
                && !body.mostly(column, Dates::looksLikeDate);
        return !NAME_OF_A_SPAN.matcher(name).matches()
                && (named
                        || body.mostly(column, Dates::looksLikeTimeOfDay)
                        || body.mostly(column, CLOCK_WITH_EXTRAS.asMatchPredicate())
                        || (mayBeAnything(column) && (holdsBareClocks(column) || holdsSecondsOfTheDay(column))));
    }

    private boolean mayBeAnything(int column) {
        String name = columns.nameOf(column);
        String plain = Role.plain(name);
        return name.isEmpty()
                || !(AccountNames.isOfRows(name)
                        || AccountNames.isOfAnAttribute(name)
                        || Role.WEIGHT.isCalled(name)
                        || (AccountNames.suggestsAccounts(name) && plain.endsWith("id"))
                        || NAME_OF_OTHER_NUMBERS.matcher(plain).matches());
    }

    /**
     * Tells whether a column holds seconds since midnight. Such numbers lie mostly in the waking hours, none is past the day's end,
     * and many have last digits that no clock shows.
     */
    private boolean holdsSecondsOfTheDay(int column) {
        List<String> values = body.values(column);
        return values.stream().allMatch(value -> value.matches("[0-9]{1,5}") && Integer.parseInt(value) < DAY_SECONDS)
                && body.mostly(column, value -> Integer.parseInt(value) >= DAY_SECONDS / 4)
                && values.stream()
                                .distinct()
                                .filter(value -> !CLOCK_DIGITS
                                        .matcher(StringUtils.leftPad(value, 6, '0'))
                                        .matches())
                                .count()
                        >= CONVINCING_ENDINGS;
    }

    /**
     * Tells whether a column holds times of day without colons. 153045, 1530 and 15.30 could be any numbers, unless many keep within
     * a clock's limits or one has a leading zero.
     */
    private boolean holdsBareClocks(int column) {
        List<String> all = body.values(column);
        List<String> values = all.stream()
                .map(value -> RESPELLED_DIGITS.matcher(value).matches()
                        ? RESPELLED_DIGITS.matcher(value).replaceFirst("$1$2$3$4$5")
                        : Dates.withColons(value).replace(":", ""))
                .filter(Dates::looksLikeDigitsOfClock)
                .toList();
        if (values.stream()
                .allMatch(value -> value.length() < 3 || YEAR.matcher(value).matches())) {
            return false;
        }
        int digits = values.stream().anyMatch(value -> value.length() > 4) ? 6 : 4;
        List<String> clocks = values.stream()
                .map(value -> StringUtils.leftPad(value, digits, '0'))
                .filter(CLOCK_DIGITS.asMatchPredicate())
                .toList();
        long endings = clocks.stream()
                .flatMap(clock -> Stream.of(clock.substring(2, 4), clock.substring(digits - 2)))
                .distinct()
                .count();
        boolean padded =
                digits == 6 && clocks.equals(values) && values.stream().anyMatch(value -> value.startsWith("0"));
        // An odd value, such as 240000 or a footer's, must not cost the other rows their times of day.
        return all.size() - clocks.size() <= all.size() / ROWS_FOR_AN_ODD_ONE
                && (padded || endings >= CONVINCING_ENDINGS);
    }

    /**
     * Tells whether a column of clock times is the date's time of day. A duration looks the same, so the column must be named as the
     * date's time, or follow the date with no other name.
     */
    private boolean belongsToTheDate(int column) {
        String name = Role.plain(columns.nameOf(column));
        boolean named = Role.TIME.isCalled(name)
                || name.equals(Role.plain(columns.nameOf(time)).replace("date", "time"));
        boolean follows = column == time + 1
                && (name.isEmpty() || NAME_OF_A_CLOCK.matcher(name).matches());
        return body.mostly(column, Dates::looksLikeTimeOfDay) && (named || follows);
    }

    private CommandFailure unclear(List<Integer> clocks) {
        return new CommandFailure("the time of day for %s could be in %s. Name its column with --time-of-day,"
                        .formatted(columns.describe(time), columns.describe(clocks))
                + " or add --time-of-day none");
    }

    /** Refuses a time column that has only the day or only the time of day, if another column may have more. */
    private void refuseOtherTimes() {
        boolean onlyDays = body.mostly(time, Dates::looksLikeWholeDay) && columns.of(Role.TIME_OF_DAY) == Columns.NONE;
        boolean noDays = body.mostly(time, TimeParts::lacksItsDay);
        List<Integer> fuller = free(column ->
                (noDays && holdsDays(column)) || (onlyDays && (holdsMoments(column) || fallsOnTheDays(column))));
        if (!fuller.isEmpty()) {
            throw new CommandFailure("the time could be in %s or %s. Choose one with --time%s"
                    .formatted(
                            columns.describe(time),
                            columns.describe(fuller),
                            noDays ? ", or name the date with --time and the time of day with --time-of-day" : ""));
        }
    }

    private static boolean lacksItsDay(String time) {
        return Sample.isNumber(time)
                ? !TimeScale.looksLikeUnixTime(time) && !Dates.looksLikeDigitsOfDate(time)
                : !Dates.withoutStandInDate(time).equals(time);
    }

    private boolean holdsMoments(int column) {
        String name = Role.plain(columns.nameOf(column));
        boolean unix = columns.holdsUnixTimes(column)
                && (name.isEmpty() || NAME_OF_A_TIME.matcher(name).matches());
        return (unix || holdsDays(column)) && !body.mostly(column, Dates::looksLikeWholeDay);
    }

    /** Tells whether a column of any name holds Unix times that lie on their rows' days, in some zone. */
    private boolean fallsOnTheDays(int column) {
        if (Row.isExtra(column) || !columns.holdsUnixTimes(column) || body.mostly(column, Dates::looksLikeWholeDay)) {
            return false;
        }
        TimeColumn days = TimeColumn.toCompare(time, columns, layout);
        return body.where(line -> TimeScale.looksLikeUnixTime(line.cell(column)))
                .mostRows(line -> {
                    Row row = Row.of(line);
                    layout.addFolderColumns(row);
                    try {
                        String moment = line.cell(column);
                        long millis = TimeScale.ofSizes(List.of(moment))
                                .orElse(TimeScale.MS)
                                .toMillis(moment);
                        long seconds = (millis - days.read(row)) / 1_000;
                        return seconds > -DAY_SECONDS && seconds < 2 * DAY_SECONDS;
                    } catch (IllegalArgumentException _) {
                        return false;
                    }
                });
    }

    private boolean holdsZonedTimes(int column) {
        String name = Role.plain(columns.nameOf(column));
        return holdsMoments(column)
                && !NAME_OF_UTC.matcher(Role.plain(columns.nameOf(time))).matches()
                && (NAME_OF_UTC.matcher(name).matches()
                        || (Role.TIME.isCalled(name)
                                && (columns.holdsUnixTimes(column) || body.mostly(column, Dates::hasZone))));
    }

    private boolean holdsZones(int column) {
        boolean follows = column == Math.max(time, columns.of(Role.TIME_OF_DAY)) + 1;
        return ZoneSigns.areInColumn(body, column, columns.nameOf(column), follows);
    }

    private void refuseAny(List<Integer> found, String what) {
        if (!found.isEmpty()) {
            throw new CommandFailure(columns.describe(found) + " may hold " + what);
        }
    }
}
