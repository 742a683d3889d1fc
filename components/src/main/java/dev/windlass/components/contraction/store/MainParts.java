package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;

/**
 * Keeps track of each ring's <em>main part</em>: the largest ring of the previous window within it, and of equal ones
 * that whose label has the smallest key. Growth is measured from it, and a history is followed back through it.
 *
 * <p>Which account ends up as the root depends on how the window was divided into passes. It is usually the main part's
 * root, and then nothing has to be stored.
 */
public final class MainParts {
    /**
     * A main part takes three consecutive fields of a row, with these offsets. A size of 0 means that the ring has only
     * new accounts.
     */
    public static final int SIZE = 0;

    public static final int LABEL_KEY = 1;
    public static final int ADDRESS = 2;
    public static final int WIDTH = 3;

    /** The address of the main part in a row of {@link #TAKEOVERS}. */
    public static final int TAKEN_OVER = 1;

    /**
     * The field of {@link #TAKEOVERS} with the row of {@link MergeLog#FORMER_RINGS} that describes the root's own ring
     * before that window, or {@link Forest#NONE} if it was alone.
     */
    public static final int OWN_FORMER_RING = 2;

    /**
     * Records the roots whose ring's main part was another ring than their own. The key is the root's slot, and the row
     * is for the latest window in which that was so, which is the window that attached the part.
     */
    public static final TableSpec TAKEOVERS = new TableSpec("takeovers", OWN_FORMER_RING + 1).startingEmpty();

    private final int partition;
    private final Table takeovers;

    /** For each root's slot, the ring's main part so far in this window, if that is not the root's own former ring. */
    private final Table foreign;

    MainParts(LoopPhase phase, int partition) {
        this.partition = partition;
        takeovers = phase.table(TAKEOVERS);
        foreign = phase.windowTable("main-parts", 1 + WIDTH);
    }

    /** The largest of the previous window's rings that have been merged into one ring so far. */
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

        /**
         * Makes the part in a row, starting at {@code field}, the main part if it is larger, or as large with a smaller
         * label's key.
         */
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

    /**
     * Offers the main part of a root's ring to {@code main} as a candidate. This pass must not have grown that root
     * yet.
     */
    void consider(RootRow root, Main main) {
        int row = root.state == root.stateBefore ? KeyedRows.ABSENT : foreign.find(root.slot);
        if (row != KeyedRows.ABSENT) {
            main.consider(foreign, row, 1);
        } else if (!root.isNew()) {
            main.consider(Forest.sizeIn(root.stateBefore), root.labelKeyBefore(), Keys.address(partition, root.slot));
        }
    }

    /** Stores the main part of a root that has grown, unless that is the root's own former ring. */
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
