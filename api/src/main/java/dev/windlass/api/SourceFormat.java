package dev.windlass.api;

/**
 * The format of a {@linkplain Dataflow#source(Class) source of records}: the time in field 0, and then the columns.
 * Whoever feeds the job sets the time.
 *
 * @param <T> the type of record
 */
public record SourceFormat<T>(Schema<T> schema) implements Format<T> {
    /** The field of the first column. */
    public static final int FIRST_COLUMN = 1;

    /** The name of a column that repeats the time. */
    public static final String TIME = "time";

    @Override
    public int width() {
        return FIRST_COLUMN + schema.width();
    }

    @Override
    public T read(RowView rows, int row) {
        return schema.read(rows, row, FIRST_COLUMN);
    }

    @Override
    public void write(T value, Rows out) {
        schema.write(value, out, out.add(), FIRST_COLUMN);
    }

    /**
     * Returns the same records, with the time of field 0 in any column named {@link #TIME}. It throws if that column's type or the record's
     * constructor refuses one.
     */
    public Rows withTimeColumn(Rows records) {
        if (schema.columns().stream().noneMatch(column -> column.name().equals(TIME))) {
            return records;
        }
        Rows out = new Rows(width(), records.size());
        for (int row = 0; row < records.size(); row++) {
            out.add(records.get(row, 0));
            for (int field = FIRST_COLUMN; field < width(); field++) {
                Column column = schema.columns().get(field - FIRST_COLUMN);
                if (column.name().equals(TIME)) {
                    column.parse(Long.toString(records.get(row, 0)), out, field);
                } else if (column.isText()) {
                    Column.writeText(Column.readText(records, row, field), out, row, field);
                } else {
                    out.set(row, field, records.get(row, field));
                }
            }
            var _ = read(out, row);
        }
        return out;
    }
}
