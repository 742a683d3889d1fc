package dev.windlass.service.endpoints;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.InputWindows;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.http.Problem;
import dev.windlass.text.DateRange;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The times of a retraction's {@code seen}. One in a wrong unit would remove all that lies before or after the range that was meant. */
record SeenRange(Bound from, Bound to) {
    // Times that count from 0 stay below the first, and no date of a link is after the second.
    private static final long FIRST_DATE = Instant.parse("1980-01-01T00:00:00Z").toEpochMilli();
    private static final long END_OF_DATES =
            Instant.parse("2101-01-01T00:00:00Z").toEpochMilli();

    private static final long YEAR_9999 = Instant.parse("9999-01-01T00:00:00Z").toEpochMilli();

    private static final String ALL_DIGITS = "uuuuMMddHHmmss";
    private static final Set<Integer> DIGITS_OF_DATES = Set.of(8, 12, 14);

    /** One that was written as a date has no unit to doubt. */
    record Bound(String name, long millis, boolean isDate) {
        private Optional<Unit> otherUnit() {
            return Arrays.stream(Unit.values())
                    .filter(unit -> !isDate && isAmongDates(unit.toMillis(millis)))
                    .findFirst();
        }
    }

    private enum Unit {
        SECONDS("seconds"),
        MICROSECONDS("microseconds"),
        NANOSECONDS("nanoseconds"),
        DIGITS("the digits of a date");

        private final String words;

        Unit(String words) {
            this.words = words;
        }

        long toMillis(long number) {
            return switch (this) {
                case SECONDS -> Math.min(number, END_OF_DATES) * 1_000;
                case MICROSECONDS -> number / 1_000;
                case NANOSECONDS -> number / 1_000_000;
                case DIGITS -> millisOfDigits(Long.toString(number));
            };
        }
    }

    SeenRange {
        if (from.millis < 0 || to.millis < from.millis) {
            throw new IllegalArgumentException("seen.from must be from 0 up to seen.to, but they are " + from.millis
                    + " and " + to.millis + hintAt(from, to) + hintAt(to, from));
        }
    }

    /** Refuses a bound that is a date only in another unit, or is none and widens the range, if the cluster's own times are dates. */
    void requireMillis(Backend backend) {
        for (Bound bound : List.of(from, to)) {
            Optional<Unit> unit = bound.otherUnit();
            if (unit.isPresent() && !fitsAsMillis(backend.engine().windowsInUse(), backend.settings())) {
                throw Problem.badRequest(
                        ("%s is %d, which looks like %s beside this cluster's times. As milliseconds since 1970 it is %s."
                                        + " Nothing was removed. If you mean %s, give that or %d")
                                .formatted(
                                        bound.name,
                                        bound.millis,
                                        unit.get().words,
                                        Instant.ofEpochMilli(bound.millis),
                                        Instant.ofEpochMilli(unit.get().toMillis(bound.millis)),
                                        unit.get().toMillis(bound.millis)));
            }
        }
        boolean startsEarly = !from.isDate && from.millis > 0 && from.millis < FIRST_DATE && to.millis >= FIRST_DATE;
        boolean endsLate = !to.isDate && to.millis >= END_OF_DATES && !isOpenEnd(to.millis);
        if ((startsEarly || endsLate)
                && isAmongDates(backend.settings()
                        .startOf(backend.engine().windowsInUse().lastWindow()))) {
            Bound bound = startsEarly ? from : to;
            throw Problem.badRequest(bound.name + " is " + bound.millis + ". As milliseconds since 1970 that is "
                    + Instant.ofEpochMilli(bound.millis)
                    + ", far from this cluster's times. Nothing was removed. For no start give 0, and for no end "
                    + Long.MAX_VALUE);
        }
    }

    /** Takes the usual ways to say "for ever": the year 9999, and the largest whole numbers of JavaScript and of 64 bits. */
    private static boolean isOpenEnd(long millis) {
        return (millis >= YEAR_9999 && millis <= DateRange.END_MILLIS)
                || millis == (1L << 53) - 1
                || millis >= 1L << 62;
    }

    /** Besides a cluster that counts from 0, one may have links from before any date, which a range that ends there can be meant for. */
    private boolean fitsAsMillis(InputWindows own, EngineSettings settings) {
        return own.lastWindow() < settings.windowOf(FIRST_DATE)
                || (to.millis < FIRST_DATE && own.firstWindow() <= settings.windowOf(to.millis));
    }

    private static String hintAt(Bound bound, Bound other) {
        return bound.otherUnit()
                .filter(_ -> isAmongDates(other.millis))
                .map(unit -> ". Times are in milliseconds, and " + bound.name + " looks like " + unit.words)
                .orElse("");
    }

    private static boolean isAmongDates(long millis) {
        return millis >= FIRST_DATE && millis < END_OF_DATES;
    }

    private static long millisOfDigits(String digits) {
        if (!DIGITS_OF_DATES.contains(digits.length())) {
            return 0;
        }
        try {
            return LocalDateTime.parse(
                            digits + "0".repeat(ALL_DIGITS.length() - digits.length()),
                            DateTimeFormatter.ofPattern(ALL_DIGITS))
                    .toInstant(ZoneOffset.UTC)
                    .toEpochMilli();
        } catch (DateTimeParseException _) {
            return 0;
        }
    }
}
