package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import java.util.HashSet;
import java.util.Set;

/** Stops the command if a value that it needs cannot be read, as a list cannot, and would pass for an empty one. For any thread. */
final class NeededCells {
    private static final String REMEDY = "Convert the file so that each row has one plain value there";

    private final Columns columns;
    private final Set<Integer> needed;

    NeededCells(Layout layout, Columns columns, Set<Integer> needed) {
        this.columns = columns;
        this.needed = needed;
        needed.stream().filter(layout.nested()::contains).findFirst().ifPresent(column -> {
            throw new CommandFailure(columns.describe(column) + " is nested. " + REMEDY);
        });
    }

    /** Takes the columns that bear on the result. A row without its time is refused anyway. */
    static NeededCells ofRoles(Layout layout, Columns columns) {
        Set<Integer> needed = new HashSet<>(columns.ends());
        needed.add(columns.of(Role.WEIGHT));
        if (columns.changesResult(Role.KIND)) {
            needed.add(columns.of(Role.KIND));
        }
        if (columns.isGiven(Role.OP)) {
            needed.add(columns.of(Role.OP));
        }
        return new NeededCells(layout, columns, needed);
    }

    void check(Row row) {
        row.unreadable.forEach((column, reason) -> {
            if (needed.contains(column)) {
                throw new CommandFailure(
                        "line %d: %s %s. %s".formatted(row.line(), columns.describe(column), reason, REMEDY));
            }
        });
    }
}
