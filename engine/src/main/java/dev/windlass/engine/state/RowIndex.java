package dev.windlass.engine.state;

import dev.windlass.api.Rows;

/** Finds a table's rows by key, and adds and drops them. */
sealed interface RowIndex permits KeyIndex, RowNumbers {
    /** Returns a key's slot, or ABSENT. It ignores vacant slots, and those from {@code end} on. */
    int find(long key, byte[] bytes, int offset, int length, int end, Vacancies.View vacant);

    /**
     * Replaces the first {@code count} keys by the slots that they most likely have. A guess may be any number, even one that is not
     * a slot.
     */
    default void guessSlots(long[] keys, int count) {}

    int insert(long key, byte[] bytes, int offset, int length);

    int[] insertKeysOf(Rows source);

    /** Drops all but the first rows. */
    void truncate(int newSize);

    /** Makes room for that many rows at once, which costs less than growing to it. The index must be empty. */
    default void expect(int size) {}

    /** Indexes the rows of a table that has been filled without its index. The index must be empty. */
    default void build() {}

    /** Indexes the rows that were added to the table directly. */
    default void catchUp() {}

    default void close() {}
}
