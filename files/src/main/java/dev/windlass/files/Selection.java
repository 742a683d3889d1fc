package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks that {@code --where} and {@code --link} match something in a command's files. Both leave rows out without refusing them, so
 * a mistyped column or value would otherwise lose links in silence. Any thread may use it.
 */
final class Selection {
    /** What one {@code --where} condition has seen: whether any row met it, and sample values for the error message if none did. */
    static final class Misses {
        private final LongAdder incomparable = new LongAdder();
        private volatile @Nullable String oddValue;
        private volatile @Nullable String anyValue;
        private volatile boolean wasMet;

        void note(Row row, int column, boolean isMet, boolean isIncomparable) {
            if (isMet && !wasMet) {
                wasMet = true;
            }
            if (row.length(column) > 0 && anyValue == null) {
                anyValue = row.text(column);
            }
            if (row.length(column) > 0 && isIncomparable) {
                incomparable.increment();
                oddValue = row.text(column);
            }
        }
    }

    private final Map<Condition, Misses> misses = new LinkedHashMap<>();

    /**
     * The named columns that no file has had yet, each with the option that names it. That is an error only at the end, since old
     * files of a table may lack a column, and JSON lines leave out nulls.
     */
    private final Map<String, String> awaited = new ConcurrentHashMap<>();

    Selection(FileOptions options) {
        options.conditions.forEach(condition -> misses.put(condition, new Misses()));
        awaited.putAll(options.optionalColumns());
    }

    Misses missesOf(Condition condition) {
        return misses.computeIfAbsent(condition, _ -> new Misses());
    }

    /** Selects the rows of one file. */
    final class OfFile {
        final RowFilter filter;

        /** The named keys of JSON lines that the file's first rows lack, with their column numbers. Later rows may still have them. */
        private final Map<String, Integer> lateKeys = new HashMap<>();

        OfFile(Layout layout, Columns columns) {
            filter = new RowFilter(layout, columns, Selection.this);
            Map.copyOf(awaited).forEach((name, option) -> {
                int column = columns.findOptional(option, name);
                if (column != Columns.NONE && layout.mayLack(column)) {
                    lateKeys.put(name, column);
                } else if (column != Columns.NONE) {
                    awaited.remove(name);
                }
            });
        }

        boolean takes(Row row) {
            if (!awaited.isEmpty()) {
                lateKeys.forEach((name, column) -> {
                    if (row.length(column) > 0) {
                        awaited.remove(name);
                    }
                });
            }
            return filter.passes(row);
        }
    }

    OfFile of(Layout layout, Columns columns) {
        return new OfFile(layout, columns);
    }

    /** Stops the command if a named column or a condition has matched nothing. Call it after the last file. */
    void finish(Tally tally) {
        awaited.forEach((name, option) -> {
            if (tally.hasReadValues()) {
                throw new CommandFailure("%s %s is not a column of any row".formatted(option, Excerpts.quote(name)));
            }
        });
        misses.forEach((condition, each) -> {
            String odd = each.oddValue;
            String any = each.anyValue;
            if (odd != null) {
                tally.say("%s cannot be compared with %d values, such as %s. Their rows were %s."
                        .formatted(
                                condition.describe(),
                                each.incomparable.sum(),
                                Excerpts.quote(odd),
                                condition.isMetByWhatCannotBeCompared() ? "not skipped for that" : "skipped"));
            } else if (!each.wasMet && any != null) {
                tally.say("No row meets %s. One has %s.".formatted(condition.describe(), Excerpts.quote(any)));
            }
        });
    }
}
