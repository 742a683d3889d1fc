package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how one file's values are compared with the limit of one {@code --where}: as times, truths, numbers or texts. That goes by
 * what the column's first rows hold, and by the limit if they are empty. A limit that does not fit them stops the command.
 */
final class Comparisons {
    /** What a comparison returns if the two values cannot be compared, such as a text and a number. */
    static final int INCOMPARABLE = Integer.MIN_VALUE;

    private static final Pattern NUMBER =
            Pattern.compile("[-+]?([0-9]{1,100}\\.?[0-9]{0,100}|\\.[0-9]{1,100})([eE][-+]?[0-9]{1,4})?");

    /** Matches a number with a decimal comma. It excludes forms such as 1,234, where the comma may separate thousands. */
    private static final Pattern WITH_DECIMAL_COMMA =
            Pattern.compile("[-+]?(?![1-9][0-9]{0,2},[0-9]{3}$)[0-9]{1,100},[0-9]{1,100}");

    /** Matches a number with marks between its thousands, if a second mark or a decimal sign shows that they are those. */
    private static final Pattern GROUPED =
            Pattern.compile("(?<whole>[-+]?[1-9][0-9]{0,2}(?<mark>[,.' \u00a0\u202f])[0-9]{3}(\\k<mark>[0-9]{3}){0,30})"
                    + "(?<fraction>(?!\\k<mark>)[.,][0-9]{1,100})?");

    /** Matches a number whose one mark may stand before its decimals, or after its thousands. */
    private static final Pattern MAYBE_GROUPED = Pattern.compile("[-+]?[1-9][0-9]{0,2}[.,][0-9]{3}");

    private final Layout layout;
    private final Columns columns;
    private final Condition condition;
    private final int column;
    private final String limit;
    private final List<String> firstValues;

    /** Whether some of the first values show that a point is no decimal sign in this column. */
    private final boolean pointsMayGroup;

    private Comparisons(Layout layout, Columns columns, Condition condition, int column) {
        this.layout = layout;
        this.columns = columns;
        this.condition = condition;
        this.column = column;
        limit = condition.value();
        firstValues = layout.body()
                .cells(column)
                .filter(value -> truthIn(value) != null || !Placeholders.include(value))
                .toList();
        pointsMayGroup = firstValues.stream()
                .anyMatch(value -> WITH_DECIMAL_COMMA.matcher(value).matches()
                        || (GROUPED.matcher(value).matches() && value.matches("[^,]*\\.[0-9]{3}[.,].*")));
    }

    /** Returns a function that tells how a row's value compares with the limit: negative, zero, positive or {@link #INCOMPARABLE}. */
    static ToIntFunction<Row> choose(Layout layout, Columns columns, Condition condition, int column) {
        return new Comparisons(layout, columns, condition, column).choose();
    }

    private ToIntFunction<Row> choose() {
        if (column == Columns.NONE || limit.isEmpty()) {
            return asTexts();
        }
        if (areTimes()) {
            return asTimes();
        }
        // Quotes ask for the very text, as for the id 007. No text comes before or after a number by its letters.
        if (condition.isQuoted() && !(condition.isAboutOrder() && holdsNumbers())) {
            return asTexts();
        }
        Boolean truth = truthIn(limit);
        if (truth != null && areTruths()) {
            return asTruths(truth);
        }
        BigDecimal number = numberIn(limit);
        if (number != null) {
            return asNumbers(number);
        }
        if (condition.isAboutOrder()) {
            requireOrderOfLetters();
        }
        return asTexts();
    }

    private boolean areTimes() {
        if (column == columns.of(Role.TIME)) {
            return true;
        }
        if (columns.holdsDates(column)) {
            return condition.isAboutOrder() || (Sample.hasDigit(limit) && !limit.startsWith("0000"));
        }
        return Dates.looksLikeDate(limit) && (condition.isAboutOrder() || firstValues.isEmpty() || holdsNumbers());
    }

    private boolean areTruths() {
        return limit.matches("(?i)true|false")
                // A single letter is as likely one code among others, as F and N are.
                || (!condition.isAboutOrder()
                        && limit.matches("(?i)yes|no|1|0")
                        && !firstValues.isEmpty()
                        && firstValues.stream().allMatch(value -> truthIn(value) != null)
                        && !(holdsNumbers() && Sample.isNumber(limit)));
    }

    private boolean holdsNumbers() {
        return layout.body().mostly(column, value -> numberIn(value) != null);
    }

    /** The times must be readable here, even for a command that would otherwise ignore them. */
    private ToIntFunction<Row> asTimes() {
        if (column != columns.of(Role.TIME) && !columns.holdsUnixTimes(column)) {
            requireAny(Dates::looksLikeAnyDate);
        }
        TimeColumn times = aboutTheTime(() -> TimeColumn.toCompare(column, columns, layout));
        long moment = aboutTheTime(() -> times.parseLimit(limit));
        return row -> aboutTheTime(() -> {
            try {
                return Long.compare(times.readAlsoBefore1970(row), moment);
            } catch (IllegalArgumentException _) {
                return INCOMPARABLE;
            }
        });
    }

    private <T> T aboutTheTime(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException | CommandFailure e) {
            throw new CommandFailure(condition.describe() + " is about the time, but " + e.getMessage(), e);
        }
    }

    private ToIntFunction<Row> asTruths(boolean truth) {
        requireAny(value -> truthIn(value) != null);
        return row -> {
            Boolean own = truthIn(row.text(column).strip());
            return own == null ? INCOMPARABLE : Boolean.compare(own, truth);
        };
    }

    private ToIntFunction<Row> asNumbers(BigDecimal number) {
        if (condition.isAboutOrder()) {
            requireAny(value -> numberIn(value) != null);
        }
        return row -> {
            String text = row.text(column).strip();
            BigDecimal own = numberIn(text);
            // To skip it would drop just the rows with the largest amounts.
            if (own == null && condition.isAboutOrder() && Sample.hasDigit(text) && !Placeholders.include(text)) {
                throw new CommandFailure("%s: line %d has %s, which is no plain number. Export it as 1300.50"
                        .formatted(condition.describe(), row.line(), Excerpts.quote(text)));
            }
            return own == null ? INCOMPARABLE : own.compareTo(number);
        };
    }

    private ToIntFunction<Row> asTexts() {
        byte[] text = limit.getBytes(UTF_8);
        return row -> Arrays.compareUnsigned(
                row.bytes(), row.offset(column), row.offset(column) + row.length(column), text, 0, text.length);
    }

    /** Letters put digits in their right order only if each stands at the same place in every value, as in 09:30 and 10:00. */
    private void requireOrderOfLetters() {
        if (holdsNumbers()) {
            throw new CommandFailure("%s: %s holds numbers, and %s is none. Write it as 10000 or 50.5"
                    .formatted(condition.describe(), columns.describe(column), Excerpts.quote(limit)));
        }
        String shape = shapeOf(limit);
        if (Sample.hasDigit(limit)
                && !firstValues.stream().allMatch(value -> shapeOf(value).startsWith(shape))) {
            throw new CommandFailure(condition.describe()
                    + " would compare letters, by which 9 comes after 10. If that is meant, put the value in quotes");
        }
    }

    private static String shapeOf(String value) {
        return value.replaceAll("[0-9]", "0").replaceAll("\\p{L}", "a");
    }

    private void requireAny(Predicate<String> fits) {
        if (!firstValues.isEmpty() && firstValues.stream().noneMatch(fits)) {
            throw new CommandFailure("%s cannot be compared with the values in %s, such as %s"
                    .formatted(condition.describe(), columns.describe(column), Excerpts.quote(firstValues.getFirst())));
        }
    }

    private @Nullable BigDecimal numberIn(String text) {
        if (pointsMayGroup && MAYBE_GROUPED.matcher(text).matches()) {
            return null;
        }
        if (NUMBER.matcher(text).matches()) {
            return new BigDecimal(text);
        }
        Matcher grouped = GROUPED.matcher(text);
        if (grouped.matches() && !MAYBE_GROUPED.matcher(text).matches()) {
            String fraction = Objects.requireNonNullElse(grouped.group("fraction"), "");
            return new BigDecimal(
                    grouped.group("whole").replace(grouped.group("mark"), "") + fraction.replace(',', '.'));
        }
        boolean mayHaveComma = layout.separator() != null && layout.separator() != Separator.COMMA;
        return mayHaveComma && WITH_DECIMAL_COMMA.matcher(text).matches()
                ? new BigDecimal(text.replace(',', '.'))
                : null;
    }

    /** Reads a truth as databases, data frames and spreadsheets write it. Returns null for any other text. */
    static @Nullable Boolean truthIn(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1", "1.0" -> true;
            case "false", "f", "no", "n", "0", "0.0" -> false;
            default -> null;
        };
    }
}
