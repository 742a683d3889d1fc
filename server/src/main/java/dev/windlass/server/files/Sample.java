package dev.windlass.server.files;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file's first rows, from which its layout is worked out.
 *
 * @param rows those that hold values
 * @param comments the text of the comments above the first row
 * @param failure what cut the sample short, if anything did
 */
record Sample(
        List<Line> rows, List<String> comments, @Nullable CommandFailure failure) {
    private static final int MAX_ROWS = 2_000;
    private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9]+([.,][0-9]+)?([eE][-+]?[0-9]{1,2})?");

    /** A row, with its line number. */
    record Line(long number, List<String> cells) {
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
                if (row.isComment() && rows.isEmpty()) {
                    comments.add(String.join(" ", row.texts()));
                } else if (!row.isComment() && row.width() > 0) {
                    rows.add(new Line(row.line(), row.texts()));
                }
            }
        } catch (CommandFailure brokenQuote) {
            // Usually the wrong separator, or the sample's own end. Reading the file meets a real one again.
            return new Sample(rows, comments, brokenQuote);
        }
        return new Sample(rows, comments, null);
    }

    static boolean isNumber(String value) {
        return NUMBER.matcher(value).matches();
    }

    Sample from(int row) {
        return new Sample(rows.subList(row, rows.size()), comments, failure);
    }

    /** Returns the commonest width of a row, and the greater of two that are equally common. */
    int usualWidth() {
        return rows.stream().collect(groupingBy(Line::width, counting())).entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .orElse(0);
    }

    /** Returns a column's values, other than the empty ones and placeholders. */
    List<String> values(int column) {
        return rows.stream()
                .map(row -> row.cell(column))
                .filter(value -> !DoubtfulIds.isPlaceholder(value))
                .toList();
    }

    /** Tells whether over half of a column's values pass a test. */
    boolean mostly(int column, Predicate<String> test) {
        List<String> values = values(column);
        return 2 * values.stream().filter(test).count() > values.size();
    }

    /** Returns how many different values are in both of two columns. */
    int shared(int column, int other) {
        Set<String> both = new HashSet<>(values(column));
        both.retainAll(new HashSet<>(values(other)));
        return both.size();
    }
}
