package dev.windlass.files.export;

import dev.windlass.text.CsvWriter;
import dev.windlass.text.Times;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a table of any columns, row by row. Any value may be null. */
public interface TableWriter {
    /**
     * The type of a column. A value of {@code TEXT} is a {@link String}, one of {@code TRUTH} a {@link Boolean}, and the others are
     * {@link Long}s.
     */
    enum ValueType {
        TEXT,
        NUMBER,
        /** Milliseconds since 1970. */
        TIME,
        TRUTH
    }

    record Column(String name, ValueType type) {}

    void row(List<@Nullable Object> values) throws IOException;

    /** Ends the table. Without this call a Parquet file has no footer, so no program mistakes an unfinished one for complete. */
    void finish() throws IOException;

    static TableWriter of(LabelsFormat format, List<Column> columns, OutputStream out) throws IOException {
        return switch (format) {
            case CSV -> csv(columns, new CsvWriter(out));
            case PARQUET -> new ParquetTableWriter(columns, out);
        };
    }

    private static TableWriter csv(List<Column> columns, CsvWriter csv) {
        csv.row(columns.stream().map(Column::name).toArray(String[]::new));
        return new TableWriter() {
            @Override
            public void row(List<@Nullable Object> values) {
                String[] cells = new String[values.size()];
                for (int column = 0; column < cells.length; column++) {
                    boolean isTime = columns.get(column).type() == ValueType.TIME;
                    cells[column] = switch (values.get(column)) {
                        case null -> "";
                        case Long millis when isTime -> Times.spell(millis);
                        case Object value -> value.toString();
                    };
                }
                csv.row(cells);
            }

            @Override
            public void finish() {
                csv.flush();
            }
        };
    }
}
