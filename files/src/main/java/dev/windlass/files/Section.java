package dev.windlass.files;

import dev.windlass.api.Rows;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Some lines of a file, each row of which has become exactly one of three things: a record, a refusal or a skipped row. */
final class Section {
    /**
     * Turns rows into records, on any thread.
     *
     * @param description what was decided about the columns, so that no decision is silent
     * @param columns those that it looks at
     * @param ids those of them that every row needs, and that may hold any text
     * @param add throws {@link IllegalArgumentException} to refuse the row, or {@link CommandFailure} to stop the file
     */
    record Reader(
            String description,
            Set<Integer> columns,
            Set<Integer> ids,
            BiConsumer<Row, Rows> add,
            AtEnd atEnd,
            boolean writesFileLinks) {
        Reader(String description, Set<Integer> columns, Set<Integer> ids, BiConsumer<Row, Rows> add) {
            this(description, columns, ids, add, (_, _) -> {}, /* writesFileLinks= */ false);
        }
    }

    /** Throws {@link CommandFailure} for what shows only once a file's records and refusals are counted. */
    interface AtEnd {
        void check(long rows, long lastRecordLine);
    }

    record Refusal(long line, String detail) {}

    /** The lines from the row at which the reading stopped. Its quote may only go on in the next section. */
    record Unfinished(Lines lines, CommandFailure failure) {}

    final Rows records;
    final List<Refusal> refusals = new ArrayList<>();
    long skipped;
    long lastRecordLine;

    @Nullable
    Unfinished unfinished;

    Section(Rows records) {
        this.records = records;
    }

    static Section of(Lines lines, Layout layout, int width, Reader reader, @Nullable HiddenRows hidden) {
        Section section = new Section(new Rows(width, (int) (lines.nextLine() - lines.firstLine())));
        RowSource rows = layout.rows(lines);
        try {
            return section.read(rows, layout, reader, hidden);
        } catch (CommandFailure e) {
            section.unfinished = new Unfinished(lines.from(rows.line()), e);
            return section;
        }
    }

    Section read(RowSource rows, Layout layout, Reader reader, @Nullable HiddenRows hidden) {
        for (Row row = rows.next(); row != null; row = rows.next()) {
            read(row, layout, reader, hidden);
        }
        return this;
    }

    private void read(Row row, Layout layout, Reader reader, @Nullable HiddenRows hidden) {
        int before = records.size();
        try {
            if (hidden != null) {
                hidden.check(row);
            }
            if (layout.holdsValues(row)) {
                reader.add().accept(row, records);
                lastRecordLine = row.line();
            } else {
                skipped++;
            }
        } catch (IllegalArgumentException e) {
            records.truncate(before);
            refusals.add(new Refusal(row.line(), e.getMessage() + layout.adviceOn(row)));
        }
    }
}
