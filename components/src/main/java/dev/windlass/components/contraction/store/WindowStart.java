package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.TableView;

/** What one partition's later passes over a window need to know of its start, to tell what a ring was and how much it has grown. */
public final class WindowStart {
    private static final int LARGEST_PART = 3;

    /** Each root that has grown and holds older accounts: its value and state at the start, and its largest part. */
    private final KeyedRows grown = new KeyedRows(LARGEST_PART + 1);

    private long window = -1;
    private int firstNewSlot;
    private int firstMerge;

    /** The first pass's finish calls this at the latest, so the table's carried size is still the window's. */
    static WindowStart of(LoopPhase phase, long window) {
        WindowStart start = phase.cache(WindowStart.class, WindowStart::new);
        if (start.window != window) {
            start.window = window;
            start.firstNewSlot = phase.table(Forest.ACCOUNTS).carriedSize();
            start.firstMerge = 0;
            start.grown.clear();
        }
        return start;
    }

    /**
     * Returns a row of {@link MergeLog#MERGES} below which all are of earlier windows. A pass asks before it attaches
     * anything. If the first pass was restored from a cut since then, later ones get 0.
     */
    public static int firstMerge(LoopPhase phase, LoopContext context) {
        WindowStart start = of(phase, context.window());
        if (context.pass() == 0) {
            start.firstMerge = phase.archive(MergeLog.MERGES).size();
        }
        return start.firstMerge;
    }

    /** Returns the size of the largest ring of the previous window within a root that now has the given size. */
    long largestPart(int root, long size) {
        int row = grown.find(root);
        if (row != KeyedRows.ABSENT) {
            return grown.get(row, LARGEST_PART);
        }
        return root < firstNewSlot ? size : 0;
    }

    /** Returns the value or state that a root had at the start. For a new account both are zero. */
    long field(TableView accounts, int root, int field) {
        if (root >= firstNewSlot) {
            return 0;
        }
        int row = grown.find(root);
        return row == KeyedRows.ABSENT ? accounts.get(root, field) : grown.get(row, field);
    }

    /** Keeps a root's row before it changes, unless it has changed in this window already. */
    void noteGrowing(TableView accounts, int root) {
        int next = grown.size();
        if (root < firstNewSlot && grown.insert(root) == next) {
            grown.set(next, Forest.VALUE, accounts.get(root, Forest.VALUE));
            grown.set(next, Forest.STATE, accounts.get(root, Forest.STATE));
        }
    }

    void noteGrown(int root, long largestPart) {
        if (largestPart > 0) {
            grown.set(grown.insert(root), LARGEST_PART, largestPart);
        }
    }
}
