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
    /** What one {@code --where} condition has seen of the rows, from which a mistake in it can be told. */
    static final class Misses {
        private final Condition condition;
        private final LongAdder incomparable = new LongAdder();
        private volatile @Nullable String oddValue;
        private volatile @Nullable String anyValue;

        /** A value that differs from the limit only in its letters' case, or in spaces around it. */
        private volatile @Nullable String nearValue;

        private volatile boolean wasMet;
        private volatile boolean wasEqual;

        private Misses(Condition condition) {
            this.condition = condition;
        }

        void note(Row row, int column, boolean isMet, int order) {
            if (isMet && !wasMet) {
                wasMet = true;
            }
            if (order == 0 && !wasEqual) {
                wasEqual = true;
            }
            if (row.length(column) == 0) {
                return;
            }
            if (anyValue == null) {
                anyValue = row.text(column);
            }
            if (order == Comparisons.INCOMPARABLE) {
                incomparable.increment();
                oddValue = row.text(column);
            } else if (order != 0 && nearValue == null && isNear(row, column)) {
                nearValue = row.text(column);
            }
        }

        private boolean isNear(Row row, int column) {
            return !condition.isAboutOrder()
                    && !condition.isQuoted()
                    && row.length(column) >= condition.value().length()
                    && row.text(column).strip().equalsIgnoreCase(condition.value());
        }

        private void report(Tally tally) {
            String near = nearValue;
            String odd = oddValue;
            String any = anyValue;
            if (near != null) {
                String fault = "%s does not match %s, since capitals and spaces count"
                        .formatted(condition.describe(), Excerpts.quote(near));
                if (!wasEqual) {
                    throw new CommandFailure(fault + ". Spell it as the file does, or put it in quotes if it is meant");
                }
                tally.say(fault + ".");
            }
            if (odd != null) {
                tally.say("%s cannot be compared with %d values, such as %s. Their rows were %s."
                        .formatted(
                                condition.describe(),
                                incomparable.sum(),
                                Excerpts.quote(odd),
                                condition.isMetByWhatCannotBeCompared() ? "not skipped for that" : "skipped"));
            } else if (!wasMet && any != null) {
                tally.say("No row meets %s. One has %s.".formatted(condition.describe(), Excerpts.quote(any)));
            } else if (!wasEqual && any != null && condition.isMetByWhatCannotBeCompared()) {
                tally.say("%s leaves out no row. One has %s.".formatted(condition.describe(), Excerpts.quote(any)));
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
        options.conditions.forEach(condition -> misses.put(condition, new Misses(condition)));
        awaited.putAll(options.optionalColumns());
    }

    Misses missesOf(Condition condition) {
        return misses.computeIfAbsent(condition, Misses::new);
    }

    /** Selects the rows of one file. */
    final class OfFile {
        final RowFilter filter;
        private final NeededCells compared;
        private final NeededCells read;

        /** The named keys of JSON lines that the file's first rows lack, with their column numbers. Later rows may still have them. */
        private final Map<String, Integer> lateKeys = new HashMap<>();

        OfFile(Layout layout, Columns columns) {
            filter = new RowFilter(layout, columns, Selection.this);
            compared = new NeededCells(layout, columns, filter.columns());
            read = NeededCells.ofRoles(layout, columns);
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
            compared.check(row);
            boolean passes = filter.passes(row);
            if (passes) {
                read.check(row);
            }
            return passes;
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
        misses.values().forEach(each -> each.report(tally));
    }
}
