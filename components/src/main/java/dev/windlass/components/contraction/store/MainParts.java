package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;

/**
 * Keeps track of each ring's <em>main part</em>: the largest ring of the previous window within it, and of equal ones that whose
 * label has the smallest key. Growth is measured from it, and a history is followed back through it.
 *
 * <p>Which account ends up as the root depends on the passes. It is usually the main part's, and then nothing is stored.
 */
public final class MainParts {
    /** A part is three fields of a row, in this order. A size of 0 means that the ring has only new accounts. */
    public static final int SIZE = 0;

    public static final int LABEL_KEY = 1;
    public static final int ADDRESS = 2;
    public static final int WIDTH = 3;

    /** The address of the main part in a row of {@link #TAKEOVERS}. */
    public static final int TAKEN_OVER = 1;

    /** The row of {@link MergeLog#FORMER_RINGS} with the root as that window found it, or {@link Forest#NONE} if it was alone. */
    public static final int OWN_FORMER_RING = 2;

    /** By a root's slot: the latest window's main part that was not the root's own. That window attached the part. */
    public static final TableSpec TAKEOVERS = new TableSpec("takeovers", OWN_FORMER_RING + 1).startingEmpty();

    private final int partition;
    private final Table takeovers;

    /** By a root's slot: its main part so far, if that is not its own. */
    private final Table foreign;

    MainParts(LoopPhase phase, int partition) {
        this.partition = partition;
        takeovers = phase.table(TAKEOVERS);
        foreign = phase.windowTable("main-parts", 1 + WIDTH);
    }

    /** A ring's main part so far. */
    public static final class Main {
        private long size;
        private long labelKey;
        private long address;

        public long size() {
            return size;
        }

        public void clear() {
            size = 0;
            labelKey = 0;
            address = 0;
        }

        /** Considers the part that a row holds from one of its fields on. */
        public void consider(RowView rows, int row, int field) {
            consider(rows.get(row, field + SIZE), rows.get(row, field + LABEL_KEY), rows.get(row, field + ADDRESS));
        }

        public void writeTo(Rows rows, int row, int field) {
            rows.set(row, field + SIZE, size);
            rows.set(row, field + LABEL_KEY, labelKey);
            rows.set(row, field + ADDRESS, address);
        }

        void consider(long otherSize, long otherLabelKey, long otherAddress) {
            if (otherSize > size || (otherSize == size && size > 0 && otherLabelKey < labelKey)) {
                size = otherSize;
                labelKey = otherLabelKey;
                address = otherAddress;
            }
        }
    }

    /** Considers the main part of a root that this pass has not grown yet. */
    void consider(RootRow root, Main main) {
        int row = root.state == root.stateBefore ? KeyedRows.ABSENT : foreign.find(root.slot);
        if (row != KeyedRows.ABSENT) {
            main.consider(foreign, row, 1);
        } else if (!root.isNew()) {
            main.consider(Forest.sizeIn(root.stateBefore), root.labelKeyBefore(), Keys.address(partition, root.slot));
        }
    }

    /** Stores the main part of a root that has grown. */
    void note(RootRow root, Main main, Appender formerRings) {
        if (main.size == 0 || main.address == Keys.address(partition, root.slot)) {
            return;
        }
        int next = foreign.size();
        int row = foreign.insert(root.slot);
        int takeover = takeovers.insert(root.slot);
        if (row == next) {
            takeovers.set(
                    takeover,
                    OWN_FORMER_RING,
                    root.stateBefore == Forest.ALONE
                            ? Forest.NONE
                            : formerRings.add(root.valueBefore, root.stateBefore));
        } else if (foreign.get(row, 1 + ADDRESS) == main.address) {
            return;
        }
        foreign.set(row, 1 + SIZE, main.size);
        foreign.set(row, 1 + LABEL_KEY, main.labelKey);
        foreign.set(row, 1 + ADDRESS, main.address);
        takeovers.set(takeover, TAKEN_OVER, main.address);
    }
}
