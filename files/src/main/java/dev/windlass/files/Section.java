package dev.windlass.files;

import dev.windlass.api.Rows;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Some lines of a file, each row of which has become records, refusals or both, or else is skipped. */
final class Section {
    /**
     * Turns rows into records, on any thread.
     *
     * @param description what was decided about the columns, so that no decision is silent
     * @param columns those that it looks at
     * @param ids those of them that every row needs, and that may hold any text
     * @param add throws {@link IllegalArgumentException} to refuse the row, or {@link CommandFailure} to stop the file. A row to which it adds nothing is skipped.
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

    /** The lines from the row at which reading stopped. Its open quote may simply continue in the next section. */
    record Unfinished(Lines lines, CommandFailure failure) {}

    final Rows records;
    final List<Refusal> refusals = new ArrayList<>();
    long rows;

    /** How many rows were not blank, a comment or a header. */
    long valueRows;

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

    Section read(RowSource source, Layout layout, Reader reader, @Nullable HiddenRows hidden) {
        for (Row row = source.next(); row != null; row = source.next()) {
            read(row, layout, reader, hidden);
        }
        return this;
    }

    private void read(Row row, Layout layout, Reader reader, @Nullable HiddenRows hidden) {
        int before = records.size();
        rows++;
        try {
            if (hidden != null) {
                hidden.check(row);
            }
            if (!layout.holdsValues(row)) {
                skipped++;
                return;
            }
            layout.addFolderColumns(row);
            reader.add().accept(row, records);
            row.refusedLinks.forEach(detail -> refusals.add(new Refusal(row.line(), detail)));
            if (records.size() > before) {
                lastRecordLine = row.line();
            } else if (row.refusedLinks.isEmpty()) {
                skipped++;
            }
            valueRows++;
        } catch (IllegalArgumentException e) {
            records.truncate(before);
            valueRows++;
            refusals.add(new Refusal(row.line(), e.getMessage() + layout.adviceOn(row)));
        }
    }
}
