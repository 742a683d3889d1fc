package dev.windlass.components.contraction.removal;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;

/** The pairs of numbers that a partition keeps about retractions. Each is 0 at first. The keys are part of the stored formats. */
enum Progress {
    MARKED(0),
    APPLIED(1),
    /** For each lane, how many rows of its names are done with. */
    NAMES_DONE(2),
    LISTINGS_DONE(3),
    /** How many accounts there were when the retracted ids without one were last looked up. */
    UNSEEN_CHECKED(12),
    /** For each lane, the last of the fences that {@link Marking} has taken up together. */
    TAKEN_UP(14),
    /**
     * For {@link Expired}: the fence of the latest expiry that forgets accounts, and the slow lane's latest fence that a repair or a
     * rebuild has begun to apply.
     */
    FORGETTING(40),
    /** For {@link DueLinks}: the last fence of the last scan that was only for expiries, and a hash of their ages. */
    LAST_EXPIRY_SCAN(41),
    /**
     * The last fence for which all partitions have removed the links of the accounts and pairs that it names. It is set only if a
     * {@link SeenScan} waits for that.
     */
    NAMES_CUT(42),

    // Only partition 0 has the others.
    /** 1 if the last pass had no room for tombstones. */
    LACKS_DISK(13),
    /** The cut that the log knows to be applied. */
    LOGGED(4),
    /** How many retractions each lane has had. */
    COUNTS(5),
    /** How many entries the log has, and one more than the last window whose input had a retraction. */
    ENTRIES(6),
    /** The last window that applied any, and how many. */
    LAST_APPLIED(7),
    /** How many each lane has applied. */
    APPLIED_COUNTS(8),
    /** The time before which all restored retractions have been taken in, and how many rows of the running window. */
    RESTORED_TAKEN(9),
    /** The time of the next, and among how many rows. */
    RESTORED_NEXT(10),
    /** The {@code until} of the last expiry, and the end of the last window with input. */
    EXPIRY(11),
    /** How many entries the log had when its serials were last listed, and the window before which that list may lack some. */
    SERIALS_LISTED(30),
    /** A hash of the ages by which the last expiry was made, and 1 once input counts even while there are none. */
    EXPIRED_BY(31);

    static final TableSpec TABLE = new TableSpec("retraction-progress-v1", 3).startingEmpty();

    private final long key;

    Progress(long key) {
        this.key = key;
    }

    /** {@code which} is 0 or 1. */
    long get(TableView table, int which) {
        int row = table.find(key);
        return row == KeyedRows.ABSENT ? 0 : table.get(row, 1 + which);
    }

    long get(LoopPhase phase, int which) {
        return get(phase.table(TABLE), which);
    }

    void set(LoopPhase phase, int which, long value) {
        if (get(phase, which) != value) {
            Table table = phase.table(TABLE);
            table.set(table.insert(key), 1 + which, value);
        }
    }

    Cut cut(TableView table) {
        return new Cut(get(table, Lane.QUICK.number), get(table, Lane.SLOW.number));
    }
}
