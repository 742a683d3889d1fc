package dev.windlass.api;

/** One partition's share of an {@link Archive}, for reading. */
public interface ArchiveView {
    /** Returns the number of rows. */
    int size();

    /** Returns a copy of the rows from {@code from} up to, but not including, {@code to}. */
    Rows read(int from, int to);
}
