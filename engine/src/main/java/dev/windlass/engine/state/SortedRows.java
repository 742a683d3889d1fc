package dev.windlass.engine.state;

import dev.windlass.api.Rows;

/** Searches rows whose field 0 ascends. */
final class SortedRows {
    private SortedRows() {}

    /** Returns the first row whose field 0 is above {@code value}, or the number of rows if there is none. */
    static int firstAbove(Rows rows, long value) {
        int low = 0;
        int high = rows.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rows.get(middle, 0) > value) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
