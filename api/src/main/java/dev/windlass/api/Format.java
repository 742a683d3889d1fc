package dev.windlass.api;

/**
 * Gives rows a type. A value exists as an object only while one of the job's functions looks at it. {@link Schema} derives
 * a format from a type.
 *
 * @param <T> the type of value that a row stands for
 */
public interface Format<T> {
    /** Returns the number of fields in a row. */
    int width();

    T read(RowView rows, int row);

    /** Adds exactly one row. */
    void write(T value, Rows out);
}
