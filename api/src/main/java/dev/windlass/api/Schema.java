package dev.windlass.api;

import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The format that is derived for a type: a boxed primitive, a string, an enum, or a record of such types and of
 * primitives. It has one field for each {@link Column}. No value or component may be null. Any thread may use it.
 *
 * @param <T> the type
 */
public final class Schema<T> implements Format<T> {
    private final Class<T> type;
    private final List<Column> columns;
    private final boolean hasText;
    private final MethodHandle reader;
    private final MethodHandle writer;

    private Schema(Class<T> type, List<Column> columns, Derivation.Handles handles) {
        this.type = type;
        this.columns = columns;
        this.hasText = columns.stream().anyMatch(Column::isText);
        this.reader = handles.reader();
        this.writer = handles.writer();
    }

    /** Derives a schema, or throws an {@link IllegalArgumentException} that names the component that has none. */
    public static <T> Schema<T> of(Class<T> type) {
        try {
            Derivation derivation = new Derivation();
            Derivation.Handles handles = derivation.derive(type, "", 0).as(Object.class);
            if (derivation.columns().isEmpty()) {
                throw new IllegalArgumentException("it has no components");
            }
            return new Schema<>(type, derivation.columns(), handles);
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            throw new IllegalArgumentException("Cannot store " + type.getName() + ": " + e.getMessage(), e);
        }
    }

    /** Returns the columns in the order of their fields. */
    public List<Column> columns() {
        return columns;
    }

    public boolean isRecord() {
        return type.isRecord();
    }

    /** Tells whether a value has bytes as well as fields. */
    public boolean hasText() {
        return hasText;
    }

    /** Returns the columns' types, which are all that stored values depend on. */
    public String layout() {
        return columns.stream()
                .map(column -> column.type().isEnum() ? "enum" : column.type().getSimpleName())
                .collect(Collectors.joining(",", "(", ")"));
    }

    @Override
    public int width() {
        return columns.size();
    }

    @Override
    public T read(RowView rows, int row) {
        return read(rows, row, 0);
    }

    @Override
    public void write(T value, Rows out) {
        write(value, out, out.add(), 0);
    }

    /** Reads a value that takes only part of a row. */
    @SuppressWarnings("unchecked") // Each branch makes a T.
    public T read(RowView rows, int row, int firstField) {
        // Unlike a call through a handle, these branches are inlined, and their boxes are then often never allocated.
        if (type == Long.class) {
            return (T) Long.valueOf(rows.get(row, firstField));
        }
        if (type == Double.class) {
            return (T) Double.valueOf(Double.longBitsToDouble(rows.get(row, firstField)));
        }
        try {
            return (T) (Object) reader.invokeExact(rows, row, firstField);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** Writes a value into part of a row, which must be the last row if the schema {@linkplain #hasText has text}. */
    public void write(T value, Rows out, int row, int firstField) {
        if (type == Long.class && value instanceof Long number) {
            out.set(row, firstField, number);
        } else if (type == Double.class && value instanceof Double number) {
            out.set(row, firstField, Double.doubleToLongBits(number));
        } else {
            writeByHandle(value, out, row, firstField);
        }
    }

    private void writeByHandle(Object value, Rows out, int row, int firstField) {
        try {
            writer.invokeExact(value, out, row, firstField);
        } catch (Throwable e) {
            throw e instanceof NullPointerException
                    ? new IllegalArgumentException("A " + type.getSimpleName() + " holds null: " + value, e)
                    : unchecked(e);
        }
    }

    /** A record's constructor and accessors can declare no checked exception. */
    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException runtime ? runtime : new IllegalStateException(thrown);
    }
}
