package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;

/** What one partition's later passes over a window need to know of its start, to tell how much a ring has grown. */
final class WindowStart {
    private final KeyedRows largestParts = new KeyedRows(2);
    private long window = -1;
    private int firstNewSlot;

    /** The first pass's finish calls this at the latest, so the table's carried size is still the window's. */
    static WindowStart of(LoopPhase phase, long window) {
        WindowStart start = phase.cache(WindowStart.class, WindowStart::new);
        if (start.window != window) {
            start.window = window;
            start.firstNewSlot = phase.table(Forest.ACCOUNTS).carriedSize();
            start.largestParts.clear();
        }
        return start;
    }

    /** Returns the size of the largest ring of the previous window within a root that now has the given size. */
    long largestPart(int root, long size) {
        int grown = largestParts.find(root);
        if (grown != KeyedRows.ABSENT) {
            return largestParts.get(grown, 1);
        }
        return root < firstNewSlot ? size : 0;
    }

    void noteGrown(int root, long largestPart) {
        if (largestPart > 0) {
            largestParts.set(largestParts.insert(root), 1, largestPart);
        }
    }
}
