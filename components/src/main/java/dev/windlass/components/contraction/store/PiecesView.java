package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import java.util.function.IntPredicate;

/**
 * Shows a query a window's {@link Pieces}, or its heirs, as one list: the rows that the window wrote, and then any that
 * a rebuild wrote before its switch. Only the rows for which {@link #holds} is true are valid.
 */
public final class PiecesView {
    private final SortedRows own;
    private final SortedRows early;
    private final IntPredicate isUnchanged;

    private PiecesView(PartitionView state, ArchiveSpec ownSpec, ArchiveView earlyRows, IntPredicate isUnchanged) {
        ArchiveView ownRows = state.archive(ownSpec);
        boolean hasSwitched = Register.LIVE.get(state) != Register.LIVE.get(state.tableBefore(Register.TABLE));
        own = new SortedRows(
                ownRows, ownRows.size() - state.archiveBefore(ownSpec).size());
        early = new SortedRows(earlyRows, hasSwitched ? earlyRows.size() : 0);
        this.isUnchanged = isUnchanged;
    }

    public static PiecesView pieces(PartitionView state) {
        ArchiveView early = state.archive(Pieces.EARLY_PIECES);
        TableView before = state.tableBefore(Forest.ACCOUNTS);
        return new PiecesView(state, Pieces.PIECES, early, row -> {
            long key = early.get(row, 0);
            return Pieces.isGone(key)
                    ? Nodes.of(before, Pieces.indexIn(key)) == KeyedRows.ABSENT
                    : Forest.state(before, Pieces.indexIn(key)) == early.get(row, Pieces.STATE);
        });
    }

    public static PiecesView heirs(PartitionView state) {
        return new PiecesView(state, Pieces.HEIRS, state.archive(Pieces.EARLY_HEIRS), _ -> true);
    }

    public int size() {
        return own.size() + early.size();
    }

    public boolean holds(int row) {
        return row < own.size() || (isUnchanged.test(row - own.size()) && own.find(get(row, 0)) == Forest.NONE);
    }

    public long get(int row, int field) {
        return row < own.size() ? own.rows().get(row, field) : early.rows().get(row - own.size(), field);
    }

    public void appendBytesTo(int row, Rows out) {
        if (row < own.size()) {
            own.rows().appendBytesTo(row, out);
        } else {
            early.rows().appendBytesTo(row - own.size(), out);
        }
    }

    /**
     * Returns the valid row for a key, or {@link Forest#NONE}. A row of the window itself replaces one written before
     * the switch.
     */
    public int find(long key) {
        int row = own.find(key);
        if (row != Forest.NONE) {
            return row;
        }
        row = early.find(key);
        return row != Forest.NONE && isUnchanged.test(row) ? own.size() + row : Forest.NONE;
    }
}
