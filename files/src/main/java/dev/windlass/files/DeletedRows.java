package dev.windlass.files;

import dev.windlass.text.Deletions;
import dev.windlass.text.Deletions.Mark;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Refuses the rows that any of a file's columns marks as {@linkplain Deletions deletions}. */
final class DeletedRows {
    private final Map<Integer, Mark> marks = new TreeMap<>();
    private final Columns columns;
    private final boolean ignoresMarks;

    /** @param own the names of a job's columns, whose meaning is for the job to decide */
    DeletedRows(Layout layout, Columns columns, List<String> own) {
        this.columns = columns;
        ignoresMarks = FileOptions.NO_COLUMN.equals(layout.options().op);
        for (int column = 0; column < layout.names().size() && !ignoresMarks; column++) {
            Mark mark = Deletions.markOf(columns.nameOf(column));
            if (mark != null && !own.contains(columns.nameOf(column))) {
                marks.put(column, mark);
            }
        }
        int operation = columns.of(Role.OP);
        if (operation != Columns.NONE) {
            Mark named = Objects.requireNonNullElse(marks.get(operation), Mark.WORD);
            marks.put(operation, named == Mark.WORD ? Mark.OPERATION : named);
        }
    }

    Set<Integer> columns() {
        return marks.keySet();
    }

    void refuse(Row row) {
        if (row.deletion != null && !ignoresMarks) {
            throw refusal(row.deletion);
        }
        marks.forEach((column, mark) -> {
            if (row.length(column) > 0) {
                String name = columns.nameOf(column);
                Optional<String> cause = mark.refusalOf(name.isEmpty() ? Role.OP.word() : name, row.text(column));
                if (cause.isPresent()) {
                    throw refusal(cause.orElseThrow());
                }
            }
        });
    }

    private static IllegalArgumentException refusal(String cause) {
        return new IllegalArgumentException(cause + ". If it means something else, add --op none");
    }
}
