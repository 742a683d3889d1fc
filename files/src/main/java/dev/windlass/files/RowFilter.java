package dev.windlass.files;

import static dev.windlass.files.Comparisons.INCOMPARABLE;

import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Tells which rows of one file meet every {@code --where}. For any thread. */
final class RowFilter {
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
            tests.add(new Test(
                    column,
                    condition,
                    Comparisons.choose(layout, columns, condition, column),
                    selection.missesOf(condition)));
        }
    }

    Set<Integer> columns() {
        return tests.stream()
                .map(Test::column)
                .filter(column -> column != Columns.NONE)
                .collect(Collectors.toSet());
    }

    boolean passes(Row row) {
        return passes(row, /* isNoted= */ true);
    }

    /** A value that does not fit its condition stops the command, unless another condition leaves its row out. */
    private boolean passes(Row row, boolean isNoted) {
        boolean passes = true;
        CommandFailure misfit = null;
        for (Test test : tests) {
            try {
                int order = test.orderOf(row);
                boolean isMet = test.isMetAt(order);
                if (isNoted) {
                    test.misses.note(row, test.column, isMet, order);
                }
                passes &= isMet;
            } catch (CommandFailure e) {
                misfit = e;
            }
        }
        if (passes && misfit != null) {
            throw misfit;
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
                    return passes(row, /* isNoted= */ false);
                });
    }
}
