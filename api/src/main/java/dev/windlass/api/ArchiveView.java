package dev.windlass.api;

/** One partition's share of an {@link Archive}, for reading. */
public interface ArchiveView {
    /** Returns the number of rows. */
    int size();

    /** Returns a copy of the rows from {@code from} up to, but not including, {@code to}. */
    Rows read(int from, int to);

    /** Returns one field of a row. Rows are stored in blocks of a few hundred, so this is fast for a row near the last one. */
    long get(int row, int field);

    /** Appends a row's bytes to those of the last of other rows. */
    void appendBytesTo(int row, Rows out);
}
