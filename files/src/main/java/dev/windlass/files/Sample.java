package dev.windlass.files;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file's first rows, from which its layout is worked out.
 *
 * @param rows the rows that hold values
 * @param comments the text of the comments above the first row
 * @param failure what cut the sample short, if anything did
 * @param extras the values that all rows get from the names of the file's folders
 */
record Sample(
        List<Line> rows, List<String> comments, @Nullable CommandFailure failure, List<String> extras) {
    static final int MAX_ROWS = 2_000;
    private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9]+([.,][0-9]+)?([eE][-+]?[0-9]{1,2})?");

    /** A row's cells up to the last that holds a value, and its length with the empty ones after that. */
    record Line(long number, List<String> cells, int length) {
        Line(Row row) {
            this(row.line(), row.texts(), row.cells());
        }

        int width() {
            return cells.size();
        }

        String cell(int column) {
            return column >= 0 && column < cells.size() ? cells.get(column).strip() : "";
        }

        boolean startsWithNumbers() {
            return isNumber(cell(0)) && isNumber(cell(1));
        }

        String describe() {
            return "line " + number + ", " + Excerpts.quote(String.join(",", cells)) + ",";
        }
    }

    static Sample of(RowSource source) {
        List<Line> rows = new ArrayList<>();
        List<String> comments = new ArrayList<>();
        try {
            for (Row row = source.next(); row != null && rows.size() < MAX_ROWS; row = source.next()) {
                if (row.isComment && rows.isEmpty()) {
                    comments.add(String.join(" ", row.texts()));
                } else if (!row.isComment && row.width() > 0) {
                    rows.add(new Line(row));
                }
            }
        } catch (CommandFailure brokenQuote) {
            // This usually means the wrong separator, or that the sample ends inside quotes. A quote that is really
            // broken is met again when the file is read.
            return new Sample(rows, comments, brokenQuote, List.of());
        }
        return new Sample(rows, comments, null, List.of());
    }

    static boolean isNumber(String value) {
        return NUMBER.matcher(value).matches();
    }

    static boolean hasDigit(String value) {
        return value.chars().anyMatch(Character::isDigit);
    }

    /** Returns the rows below one, without its copies from files that were joined. */
    Sample below(Line top) {
        return where(row -> row.number > top.number && !row.cells.equals(top.cells));
    }

    Sample where(Predicate<Line> kept) {
        return new Sample(rows.stream().filter(kept).toList(), comments, failure, extras);
    }

    Sample withExtras(List<String> values) {
        return new Sample(rows, comments, failure, values);
    }

    /** Returns the most values in a row of the usual length. */
    int usualWidth() {
        return usualRows().stream().mapToInt(Line::width).max().orElse(0);
    }

    int usualLength() {
        return usualRows().stream().mapToInt(Line::length).max().orElse(0);
    }

    /** Returns the rows of the commonest length, and of the greater length if two are equally common. */
    private List<Line> usualRows() {
        return rows.stream().collect(groupingBy(Line::length)).values().stream()
                .max(comparingInt(List<Line>::size).thenComparingInt(alike -> alike.getFirst().length))
                .orElse(List.of());
    }

    boolean mostRows(Predicate<Line> test) {
        return 2 * rows.stream().filter(test).count() > rows.size();
    }

    boolean commentsMention(String words) {
        return String.join(" ", comments).matches("(?is).*\\b(" + words + ")\\b.*");
    }

    /** Returns a column's values, other than the empty ones and placeholders. */
    List<String> values(int column) {
        return cells(column).filter(value -> !Placeholders.include(value)).toList();
    }

    Stream<String> cells(int column) {
        return rows.stream().map(row -> Row.isExtra(column) ? extras.get(Row.extra(column)) : row.cell(column));
    }

    /** Tells whether over half of a column's values pass a test. */
    boolean mostly(int column, Predicate<String> test) {
        List<String> values = values(column);
        int needed = values.size() / 2 + 1;
        // The loop stops once the answer is certain, since with a thousand small files this is most of the work.
        for (int left = values.size(); needed > 0 && needed <= left; left--) {
            needed -= test.test(values.get(left - 1)) ? 1 : 0;
        }
        return needed == 0;
    }

    int distinct(int column) {
        return new HashSet<>(values(column)).size();
    }

    /** Tells whether a column's values are words or single digits, as those of a channel or a label are. */
    boolean holdsLabels(int column) {
        return !mostly(column, value -> value.length() > 1 && hasDigit(value))
                && (!mostly(column, Sample::isNumber)
                        || 2 * distinct(column) <= values(column).size());
    }

    /** Returns a test of whether a value could stand in a column: one with digits is not replaced by a word. */
    Predicate<String> shapeOf(int column) {
        return mostly(column, Sample::hasDigit) ? value -> hasDigit(value) || Placeholders.include(value) : _ -> true;
    }

    /** Returns how many different values are in both of two columns. */
    int shared(int column, int other) {
        Set<String> both = new HashSet<>(values(column));
        both.retainAll(new HashSet<>(values(other)));
        return both.size();
    }
}
