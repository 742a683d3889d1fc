package dev.windlass.api;

/**
 * One partition's share of keyed carried state, in memory. Each window starts with what the previous one left.
 *
 * <p>A key keeps its slot unless it is {@linkplain #remove removed}. Changes stay invisible to readers until the window is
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

    /**
     * Takes a slot's key out of a table {@linkplain TableSpec#withRemoval that allows it}. The slot is then <em>vacant</em>: no key leads to it,
     * and the one that it shows means nothing. It still counts in the size, and keeps its values. Earlier windows still find the key. Once none
     * of those is kept, the slot is <em>free</em> for another key with the same number of bytes.
     */
    void remove(int slot);

    /**
     * Returns the slot of a key. A key without one gets a {@linkplain #remove free} slot, which still has its old values. If none is
     * free, the result is {@link KeyedRows#ABSENT}. Which slots are free depends on the kept windows, so no result of the job may
     * depend on it.
     */
    int reuse(long key, byte[] bytes, int offset, int length);

    /** Like {@link #insertKeysOf}, but it adds a row only for a key that cannot {@link #reuse} one. */
    int[] reuseOrInsertKeysOf(Rows rows);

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
