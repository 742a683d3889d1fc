package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;

/** What one partition's later passes over a window need to know of its start, to tell what a ring was and how much it has grown. */
final class WindowStart {
    private static final int LARGEST_PART = 1;

    private final TableView before;

    /** Each root that has grown and holds older accounts, and the size of its largest part. */
    private final Table grown;

    WindowStart(LoopPhase phase) {
        before = phase.tableBefore(Forest.ACCOUNTS);
        grown = phase.windowTable("grown-roots", LARGEST_PART + 1);
    }

    /** Returns the size of the largest ring of the previous window within a root that now has the given size. */
    long largestPart(int root, long size) {
        int row = grown.find(root);
        if (row != KeyedRows.ABSENT) {
            return grown.get(row, LARGEST_PART);
        }
        return root < before.size() ? size : 0;
    }

    /** Returns the value or state that a root had at the start. For a new account both are zero. */
    long field(int root, int field) {
        return root < before.size() ? before.get(root, field) : 0;
    }

    void noteGrown(int root, long largestPart) {
        if (largestPart > 0) {
            int row = grown.insert(root);
            if (grown.get(row, LARGEST_PART) != largestPart) {
                grown.set(row, LARGEST_PART, largestPart);
            }
        }
    }
}
