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
    /**
     * For each lane, how many rows are done: of its queue of named accounts and pairs, and of its queue of ranges of
     * the link store to remove.
     */
    NAMES_DONE(2),
    LISTINGS_DONE(3),
    /** How many accounts there were when new accounts were last looked up among the {@link RetractedIds}. */
    UNSEEN_CHECKED(12),
    /** For each lane, the {@code until} of the last retraction whose tombstones {@link Marking} is writing now. */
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

    // Only partition 0 has the pairs from here on.
    /** 1 if the last pass had no room on the disks for tombstones. */
    LACKS_DISK(13),
    /** For each lane, the {@code until} up to which the {@link RetractionLog} has recorded retractions as applied. */
    LOGGED(4),
    /** How many retractions each lane has had. */
    COUNTS(5),
    /** How many entries the {@link RetractionLog} has, and the last window whose input had a retraction, plus one. */
    ENTRIES(6),
    /** The last window in which any retractions took effect, and how many did. */
    LAST_APPLIED(7),
    /** How many retractions of each lane have taken effect. */
    APPLIED_COUNTS(8),
    /**
     * For the retractions that a restore has brought back from a backup: the time before which all have been taken in,
     * and how many rows of those of the running window have been.
     */
    RESTORED_TAKEN(9),
    /** The time of the next retraction that a backup has brought along, and how many restored rows there were when that was worked out. */
    RESTORED_NEXT(10),
    /** The {@code until} of the last expiry, and the end of the last window with input. */
    EXPIRY(11),
    /**
     * How many entries the {@link RetractionLog} had when its index by serial number was last updated, and the window
     * before which that index may lack some.
     */
    SERIALS_LISTED(30),
    /**
     * A hash of the ages (the settings of {@code --expire}) that the last expiry used, and 1 once the times of input
     * are recorded even while no ages are set.
     */
    EXPIRED_BY(31),
    /** The start of the last window of an export that is or was loaded. No earlier window makes an expiry. */
    EXPIRY_HELD(50);

    static final TableSpec TABLE = new TableSpec("retraction-progress-v1", 3).startingEmpty();

    private final long key;

    Progress(long key) {
        this.key = key;
    }

    /** Returns one of this pair's two numbers. {@code which} is 0 or 1. */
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
