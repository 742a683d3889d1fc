package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.CommandFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells which rows of one file meet every {@code --where}. For any thread. */
final class RowFilter {
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?([0-9]{1,100}\\.?[0-9]{0,100}|\\.[0-9]{1,100})([eE][-+]?[0-9]{1,4})?");

    /** Matches a number with a decimal comma. It excludes forms such as 1,234, where the comma may separate thousands. */
    private static final Pattern WITH_DECIMAL_COMMA =
            Pattern.compile("[-+]?(?![1-9][0-9]{0,2},[0-9]{3}$)[0-9]{1,100},[0-9]{1,100}");

    private static final Set<String> TRUTHS = Set.of("true", "false");

    /** What a comparison returns if the two values cannot be compared, such as a text and a number. */
    private static final int INCOMPARABLE = Integer.MIN_VALUE;

    private record Test(int column, Condition condition, ToIntFunction<Row> order, Selection.Misses misses) {
        int orderOf(Row row) {
            return row.length(column) == 0 ? INCOMPARABLE : order.applyAsInt(row);
        }

        boolean isMetAt(int sign) {
            return sign == INCOMPARABLE ? condition.isMetByWhatCannotBeCompared() : condition.isMetAt(sign);
        }
    }

    private final List<Test> tests = new ArrayList<>();
    private final Layout layout;

    RowFilter(Layout layout, Columns columns, Selection selection) {
        this.layout = layout;
        for (Condition condition : layout.options().conditions) {
            int column = columns.findOptional("--where", condition.column());
            tests.add(new Test(column, condition, orderBy(condition, column, columns), selection.missesOf(condition)));
        }
    }

    private ToIntFunction<Row> orderBy(Condition condition, int column, Columns columns) {
        String value = condition.value();
        if (column != Columns.NONE && column == columns.of(Role.TIME)) {
            return byTime(condition, columns);
        }
        if (!condition.isQuoted() && NUMBER.matcher(value).matches()) {
            BigDecimal number = new BigDecimal(value);
            return row -> {
                BigDecimal own = numberIn(row.text(column).strip());
                return own == null ? INCOMPARABLE : own.compareTo(number);
            };
        }
        String truth = value.toLowerCase(Locale.ROOT);
        byte[] text = value.getBytes(UTF_8);
        // Compare true and false ignoring case: a data frame's CSV has True, and a spreadsheet's TRUE.
        boolean ignoresCase = !condition.isQuoted() && TRUTHS.contains(truth);
        return row -> ignoresCase && truth.equalsIgnoreCase(row.text(column))
                ? 0
                : Arrays.compareUnsigned(
                        row.bytes(), row.offset(column), row.offset(column) + row.length(column), text, 0, text.length);
    }

    /**
     * Returns a comparison of a row's time with the condition's. The times must then be readable, even for a command that would
     * otherwise ignore them.
     */
    private ToIntFunction<Row> byTime(Condition condition, Columns columns) {
        TimeColumn times = new TimeColumn(columns, layout, LinkFile.Timing.REQUIRED, Duration.ZERO);
        long limit;
        try {
            limit = times.parseLimit(condition.value());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(condition.describe() + " is about the time, but " + e.getMessage(), e);
        }
        return row -> {
            try {
                return Long.compare(times.read(row), limit);
            } catch (IllegalArgumentException _) {
                return INCOMPARABLE;
            }
        };
    }

    private @Nullable BigDecimal numberIn(String text) {
        if (NUMBER.matcher(text).matches()) {
            return new BigDecimal(text);
        }
        boolean mayHaveComma = layout.separator() != null && layout.separator() != Separator.COMMA;
        return mayHaveComma && WITH_DECIMAL_COMMA.matcher(text).matches()
                ? new BigDecimal(text.replace(',', '.'))
                : null;
    }

    Set<Integer> columns() {
        return tests.stream()
                .map(Test::column)
                .filter(column -> column != Columns.NONE)
                .collect(Collectors.toSet());
    }

    boolean passes(Row row) {
        boolean passes = true;
        for (Test test : tests) {
            int order = test.orderOf(row);
            boolean isMet = test.isMetAt(order);
            test.misses.note(row, test.column, isMet, order == INCOMPARABLE);
            passes &= isMet;
        }
        return passes;
    }

    /** Returns those of the file's first rows that pass. */
    Sample sample() {
        return tests.isEmpty()
                ? layout.body()
                : layout.body().where(line -> {
                    Row row = Row.of(line);
                    layout.addFolderColumns(row);
                    return tests.stream().allMatch(test -> test.isMetAt(test.orderOf(row)));
                });
    }
}
