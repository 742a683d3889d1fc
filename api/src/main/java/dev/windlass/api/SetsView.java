package dev.windlass.api;

import java.util.Arrays;

/** One partition's share of {@link Sets}, for reading. Entries are in the order of their keys, then values, then unsigned bytes. */
public interface SetsView {
    // The fields of an entry's row, whose bytes are those of the value.
    int KEY = 0;
    int VALUE = 1;
    int FIRST_TIME = 2;
    int LAST_TIME = 3;
    int WIDTH = 4;

    // The further fields of a range's row, which starts with a key and its first value.
    int LAST_VALUE = 2;
    int LIMIT = 3;

    /** In place of the first time of a value that has been removed, whose last time is that of the fence. Reads may list those for a while, so that
     * their work is bounded. */
    long REMOVED = -1;

    /**
     * Tells whether a last time is the true one. If a later window has replaced that, a read gives the complement of a time that it was not
     * after.
     */
    static boolean isKnown(long lastTime) {
        return lastTime >= 0;
    }

    /** Tells whether nothing has been added. It does not read the disk. */
    boolean isEmpty();

    /**
     * Returns the entries from a position up to the end of {@code lastKey}'s set, in order, but at most {@code limit}. It reads a few
     * dozen blocks from the disk, and one more for each thousand entries.
     */
    Rows read(Position from, long lastKey, int limit);

    /** Returns the first entries of each of some ranges, which are in order and apart. No block is read twice. */
    Rows readEach(Rows ranges);

    /** A place in the order of entries. It stays valid whatever is added, so a scan can go on from it in a later window. */
    record Position(long key, long value, byte[] bytes) {
        public static final Position START = ofKey(Long.MIN_VALUE);

        /** Returns the start of a key's set. */
        public static Position ofKey(long key) {
            return new Position(key, Long.MIN_VALUE, new byte[0]);
        }

        /** Returns the first position after an entry that was read. */
        public static Position after(RowView entries, int row) {
            return new Position(
                    entries.get(row, KEY),
                    entries.get(row, VALUE),
                    Arrays.copyOf(entries.copyBytes(row), entries.bytesLength(row) + 1));
        }
    }
}
