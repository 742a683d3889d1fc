package dev.windlass.api;

/** One partition's share of a {@link Table}, for reading. Rows are numbered by slot. */
public interface TableView extends RowView {
    /** Returns the slot of a number, or {@link KeyedRows#ABSENT}. */
    int find(long key);

    /** Returns the slot of a key, or {@link KeyedRows#ABSENT}. */
    int find(long key, byte[] bytes, int offset, int length);

    /** Tells whether a slot's key has been {@linkplain Table#remove removed}, and no new key has taken the slot yet. */
    default boolean isVacant(int slot) {
        return false;
    }

    /** Returns how many slots are vacant. */
    default int vacancies() {
        return 0;
    }
}
