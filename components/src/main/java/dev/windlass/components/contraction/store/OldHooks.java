package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;

/**
 * The hooks of windows that releases before 0.3.0 published. Their links form a spanning forest, but not the one of the
 * links that joined. They are ranked by an order in place of their times: a link's near account was joined to the
 * hooked one, and its far account to the target, by hooks earlier in the order.
 */
public final class OldHooks {
    private static final int SLOT_AND_ORDER = 0;
    private static final int TARGET = 1;
    private static final int NEAR_ACCOUNT = 2;
    private static final int FAR_ACCOUNT = 3;
    private static final int TIME = 4;
    private static final int WINDOW = 5;

    /** The archive of old hooks. A row has the fields above, and the link's kind as its bytes. */
    public static final ArchiveSpec ARCHIVE = new ArchiveSpec("merges", WINDOW + 1);

    private static final long CORRECTED_BIT = Long.MIN_VALUE;
    private static final int ORDER_IN_PASS_BITS = 24;

    private final ArchiveView rows;

    OldHooks(ArchiveView archive) {
        rows = archive;
    }

    /** Returns the number of the pass that made a hook, given its {@link #order}. */
    public static long pass(long order) {
        return order >>> ORDER_IN_PASS_BITS;
    }

    /** Returns a hook's position in the order in which its window's hooks were made. */
    public long order(int row) {
        return Forest.number(rows.get(row, SLOT_AND_ORDER));
    }

    /**
     * Tells whether a hook's window has {@link Corrections}, and former rings that tell whether they {@linkplain
     * MergeLog#hadGrown had grown}. The oldest windows have neither.
     */
    public boolean isCorrected(int row) {
        return (rows.get(row, TARGET) & CORRECTED_BIT) != 0;
    }

    int size() {
        return rows.size();
    }

    int slot(int row) {
        return Forest.reference(rows.get(row, SLOT_AND_ORDER));
    }

    long window(int row) {
        return rows.get(row, WINDOW);
    }

    int addEdge(int row, int partition, Rows out) {
        int edge = out.add(
                Keys.address(partition, slot(row)),
                rows.get(row, TARGET) & ~CORRECTED_BIT,
                rows.get(row, NEAR_ACCOUNT),
                rows.get(row, FAR_ACCOUNT));
        out.set(edge, Edge.TIME, rows.get(row, TIME));
        rows.appendBytesTo(row, out);
        return edge;
    }
}
