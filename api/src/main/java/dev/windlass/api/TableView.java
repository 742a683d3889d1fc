package dev.windlass.api;

/** One partition's share of a {@link Table}, for reading. Rows are numbered by slot. */
public interface TableView extends RowView {
    /** Returns the slot of a number, or {@link KeyedRows#ABSENT}. */
    int find(long key);

    /** Returns the slot of a key, or {@link KeyedRows#ABSENT}. */
    int find(long key, byte[] bytes, int offset, int length);

    /**
     * Loads into the processor's cache, all at once, what will be needed to find and read the first {@code count} keys. It
     * overwrites those entries of {@code keys}.
     */
    default void prefetchKeys(long[] keys, int count) {}

    /** Like {@link #prefetchKeys}, for reading the rows at some slots. Slots that the table does not have are ignored. */
    default void prefetchSlots(long[] slots, int count) {}

    /** Tells whether a slot's key has been {@linkplain Table#remove removed}, and no new key has taken the slot yet. */
    default boolean isVacant(int slot) {
        return false;
    }

    /** Returns how many slots are vacant. */
    default int vacancies() {
        return 0;
    }
}
