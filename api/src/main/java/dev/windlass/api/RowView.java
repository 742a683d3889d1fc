package dev.windlass.api;

/**
 * Rows that can be read. Each has the same number of long fields, and a string of bytes that is often empty.
 *
 * <p>Where rows have a <em>key</em>, it is field 0 together with the bytes: see {@link Keys}.
 */
public interface RowView {
    /** Returns the number of fields in each row. */
    int width();

    /** Returns the number of rows. */
    int size();

    long get(int row, int field);

    /**
     * Returns the array that holds every row's bytes. It must not be changed, and adding a row may replace it. A {@link
     * TableView} first copies all its keys into the heap, so read those with {@link #copyBytes} or {@link Rows#appendBytesOf}.
     */
    byte[] bytes();

    /** Returns where a row's bytes start in {@link #bytes()}. */
    int bytesOffset(int row);

    int bytesLength(int row);

    default byte[] copyBytes(int row) {
        byte[] copy = new byte[bytesLength(row)];
        copyBytes(row, copy, 0);
        return copy;
    }

    /** Copies a row's bytes into an array. */
    default void copyBytes(int row, byte[] target, int offset) {
        System.arraycopy(bytes(), bytesOffset(row), target, offset, bytesLength(row));
    }
}
