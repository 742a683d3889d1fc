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
}
