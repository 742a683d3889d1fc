package dev.windlass.components.contraction.removal;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.LinkStore;

/**
 * How far retractions have come. One is <em>marked</em> once all its tombstones are in the link store, which is in a window after the one
 * that ends at its {@code until}. It is <em>applied</em> from the window on whose forest lacks its links. All partitions have the same two
 * cuts at the entry of a pass.
 */
public final class Retractions {
    /** The two cuts. */
    static final TableSpec PROGRESS = new TableSpec("retraction-progress-v1", 3).startingEmpty();

    private static final long MARKED = 0;
    private static final long APPLIED = 1;

    private Retractions() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(PROGRESS, Cursor.TABLE);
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
        for (Lane lane : Lane.values()) {
            phase.sets(LinkStore.LINKS).enact(lane.number, cut.until(lane));
        }
    }

    private static Cut read(TableView progress, long key) {
        int row = progress.find(key);
        return row == KeyedRows.ABSENT ? Cut.NONE : new Cut(progress.get(row, 1), progress.get(row, 2));
    }

    private static void write(Table progress, long key, Cut cut) {
        progress.setPair(progress.insert(key), 1, cut.quick(), cut.slow());
    }
}
