package dev.windlass.api;

/** One partition's share of a {@link Table}, for reading. Rows are numbered by slot. */
public interface TableView extends RowView {
    /** Returns the slot of a number, or {@link KeyedRows#ABSENT}. */
    int find(long key);

    /** Returns the slot of a key, or {@link KeyedRows#ABSENT}. */
    int find(long key, byte[] bytes, int offset, int length);
}
