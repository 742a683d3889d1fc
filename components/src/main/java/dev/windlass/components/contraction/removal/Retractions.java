package dev.windlass.components.contraction.removal;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;

/**
 * How far retractions have come. One is <em>marked</em> once all its tombstones are in the link store, which is in a window after the one
 * that ends at its {@code until}. It is <em>applied</em> from the window on whose forest lacks its links. All partitions have the same two
 * cuts at the entry of a pass.
 */
public final class Retractions {
    /** The two cuts. */
    static final TableSpec PROGRESS = new TableSpec("retraction-progress-v1", 3).startingEmpty();
    /** For the slot of each account that was ever retracted, the earliest {@code until} of each lane, or 0. */
    static final TableSpec ACCOUNTS = new TableSpec("retracted-accounts-v1", 3).startingEmpty();

    private static final long MARKED = 0;
    private static final long APPLIED = 1;

    private Retractions() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(PROGRESS, ACCOUNTS, Cursor.TABLE);
    }

    /** It changes only at a pass's finish. */
    public static Cut marked(LoopPhase phase) {
        return read(phase.table(PROGRESS), MARKED);
    }

    public static Cut applied(LoopPhase phase) {
        return read(phase.table(PROGRESS), APPLIED);
    }

    /** Makes marked retractions take effect in this window. Every partition must do so in the same pass. */
    public static void apply(LoopPhase phase, Cut cut) {
        write(phase.table(PROGRESS), APPLIED, cut);
    }

    /** Tells whether a cut has retracted one of this partition's accounts. Such an account is gone unless a link that is left names it. */
    public static boolean isRetracted(LoopPhase phase, int slot, Cut cut) {
        TableView accounts = phase.table(ACCOUNTS);
        int row = accounts.size() == 0 ? KeyedRows.ABSENT : accounts.find(slot);
        if (row == KeyedRows.ABSENT) {
            return false;
        }
        long quick = accounts.get(row, 1);
        long slow = accounts.get(row, 2);
        return (quick != 0 && quick <= cut.quick()) || (slow != 0 && slow <= cut.slow());
    }

    private static Cut read(TableView progress, long key) {
        int row = progress.find(key);
        return row == KeyedRows.ABSENT ? Cut.NONE : new Cut(progress.get(row, 1), progress.get(row, 2));
    }

    private static void write(Table progress, long key, Cut cut) {
        progress.setPair(progress.insert(key), 1, cut.quick(), cut.slow());
    }
}
