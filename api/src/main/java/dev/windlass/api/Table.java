package dev.windlass.api;

/**
 * One partition's share of keyed carried state, in memory. Each window starts with what the previous one left.
 *
 * <p>A key keeps its slot for ever, and rows are never removed. Changes stay invisible to readers until the window is
 * published, and every kept window can be read as it was. That costs one copy of a row for each later window that
 * changes it, and nothing for a row that never changes.
 */
public interface Table extends TableView {
    /** Returns the slot of a number, after adding a row of zeros for it if it had none. */
    int insert(long key);

    /** Returns the slot of a key, after adding a row of zeros for it if it had none. */
    int insert(long key, byte[] bytes, int offset, int length);

    /** Inserts the key of each row, and returns the slots. On a large table this is faster than one call for each. */
    int[] insertKeysOf(Rows rows);

    /** Sets any field but field 0, which is the key. */
    void set(int slot, int field, long value);

    /** Sets a field and the next, which is faster than one call for each. */
    void setPair(int slot, int field, long value, long nextValue);

    /** Loads the rows of {@code slots[from]} up to {@code slots[to]} into the processor's cache, all at once. That is far faster than missing each. */
    void prefetch(int[] slots, int from, int to);

    /** Like {@link #prefetch}, and also loads the bytes of the rows' keys. */
    default void prefetchWithKeys(int[] slots, int from, int to) {
        prefetch(slots, from, to);
    }

    /** Returns how many rows there were when this window began, or this pass over it. Slots from there on are new. */
    int carriedSize();
}
