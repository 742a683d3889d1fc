package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;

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
    private final TableView before;
    private final TableView labelTexts;
    private final Table takeovers;

    /** By a root's slot: its main part so far, if that is not its own. */
    private final Table foreign;

    MainParts(LoopPhase phase, int partition) {
        this.partition = partition;
        before = phase.tableBefore(Forest.ACCOUNTS);
        labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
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

        private void consider(long otherSize, long otherLabelKey, long otherAddress) {
            if (otherSize > size || (otherSize == size && size > 0 && otherLabelKey < labelKey)) {
                size = otherSize;
                labelKey = otherLabelKey;
                address = otherAddress;
            }
        }
    }

    /** Considers the main part of a root that this pass has not grown yet. */
    void consider(int root, long size, Main main) {
        int row = size == 1 ? KeyedRows.ABSENT : foreign.find(root);
        if (row != KeyedRows.ABSENT) {
            main.consider(foreign, row, 1);
        } else if (root < before.size()) {
            main.consider(
                    Forest.size(before, root),
                    Forest.labelKey(before, labelTexts, root),
                    Keys.address(partition, root));
        }
    }

    /** Stores the main part of a root that has grown. */
    void note(int root, Main main, ForestWriter.Appender formerRings) {
        if (main.size == 0 || main.address == Keys.address(partition, root)) {
            return;
        }
        int next = foreign.size();
        int row = foreign.insert(root);
        int takeover = takeovers.insert(root);
        if (row == next) {
            boolean wasAlone = root >= before.size() || Forest.size(before, root) == 1;
            takeovers.set(
                    takeover,
                    OWN_FORMER_RING,
                    wasAlone
                            ? Forest.NONE
                            : formerRings.add(before.get(root, Forest.VALUE), Forest.state(before, root)));
        } else if (foreign.get(row, 1 + ADDRESS) == main.address) {
            return;
        }
        foreign.set(row, 1 + SIZE, main.size);
        foreign.set(row, 1 + LABEL_KEY, main.labelKey);
        foreign.set(row, 1 + ADDRESS, main.address);
        takeovers.set(takeover, TAKEN_OVER, main.address);
    }
}
