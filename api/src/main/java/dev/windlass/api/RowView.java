package dev.windlass.api;

import java.util.Arrays;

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

    /** Returns the array that holds every row's bytes. It must not be changed, and adding a row may replace it. */
    byte[] bytes();

    /** Returns where a row's bytes start in {@link #bytes()}. */
    int bytesOffset(int row);

    int bytesLength(int row);

    default byte[] copyBytes(int row) {
        int offset = bytesOffset(row);
        return Arrays.copyOfRange(bytes(), offset, offset + bytesLength(row));
    }
}
