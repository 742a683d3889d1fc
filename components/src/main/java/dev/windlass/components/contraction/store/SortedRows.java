package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveView;

/**
 * Finds keys among the first {@code size} rows of an archive, which are sorted by field 0. If keys are asked for in
 * order, each block is read about once.
 */
public final class SortedRows {
    private final ArchiveView rows;
    private final int size;
    private int place;
    private long lastKey = Long.MAX_VALUE;

    public SortedRows(ArchiveView rows, int size) {
        this.rows = rows;
        this.size = size;
    }

    public ArchiveView rows() {
        return rows;
    }

    public int size() {
        return size;
    }

    /** Returns the row with a key, or {@link Forest#NONE}. */
    public int find(long key) {
        int from = key < lastKey ? 0 : place;
        int to = key < lastKey ? size : place;
        for (long stride = 1; to < size && rows.get(to, 0) < key; stride *= 2) {
            from = to + 1;
            to = (int) Math.min(size, to + stride);
        }
        lastKey = key;
        place = RowSearch.firstMatch(from, to, row -> rows.get(row, 0) >= key);
        return place < size && rows.get(place, 0) == key ? place : Forest.NONE;
    }
}
