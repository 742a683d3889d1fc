package dev.windlass.engine.state;

import static dev.windlass.engine.state.UndoLog.BLOCK_ROWS;
import static dev.windlass.engine.state.UndoLog.NO_ENTRY;

import dev.windlass.api.KeyedRows;
import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values that rows had when their {@link UndoLog} had some size. It is for one thread, until the next rollback.
 *
 * <p>They are in a row's first entry from there on. Its block's chain leads to that from the newest entry, which is a long way if the rows change in
 * every window. But the entry is then near the start. So a long walk also scans the log from the start, and the first to find it wins.
 */
final class OldValues {
    /** A walk along a chain of undo entries stops to scan the log after every so many steps. */
    private static final int STEPS_BETWEEN_SCANS = 2 * BLOCK_ROWS;

    /**
     * How many entries one scan reads. Neighbouring entries share a read of the disk, so they cost far less than a step
     * along a chain.
     */
    private static final int ENTRIES_PER_SCAN = 16 * STEPS_BETWEEN_SCANS;

    /** Limits on what is remembered of scans and of walks, each about half a megabyte. */
    private static final int MAX_SCANNED_ROWS = 24_000;

    private static final int MAX_KEPT_BYTES = 512 << 10;

    /** A read pauses after so many values, which take about as long as one stretch of a long walk on the disk. */
    private static final int VALUES_BETWEEN_PAUSES = 1 << 14;

    private final UndoLog log;
    private final PagedRows rows;
    private final long logSize;
    private final Runnable onLongWalk;

    private int valuesRead;
    private @Nullable Walk last;
    private @Nullable LongWalks longWalks;

    /** What a whole chain holds. {@code found} has a bit for each row of the block that has values. */
    private record Walk(long start, long found, long[] values) {}

    /**
     * {@code onLongWalk} is called again and again during a long walk along a chain, or while many values are read, and
     * may end that by throwing. Meanwhile the table may go on, and spill or forget what is older, but not be rolled
     * back.
     */
    OldValues(UndoLog log, PagedRows rows, long logSize, Runnable onLongWalk) {
        this.log = log;
        this.rows = rows;
        this.logSize = logSize;
        this.onLongWalk = onLongWalk;
    }

    long get(int slot, int field) {
        if (++valuesRead % VALUES_BETWEEN_PAUSES == 0) {
            onLongWalk.run();
        }
        long newest = rows.get(slot, field);
        VarHandle.acquireFence();
        long start = log.chainOf(slot, logSize);
        if (start == NO_ENTRY) {
            return newest;
        }
        VarHandle.acquireFence();
        Walk walk =
                last != null && last.start() == start ? last : longWalks == null ? null : longWalks.byStart.get(start);
        if (walk == null && firstEntryOf(slot) == NO_ENTRY) {
            walk = walk(start, slot);
        }
        if (walk == null) {
            return log.valueOf(firstEntryOf(slot), field);
        }
        last = walk;
        return (walk.found() & UndoLog.bitOf(slot)) == 0
                ? newest
                : walk.values()[slot % BLOCK_ROWS * rows.width() + field];
    }

    private long firstEntryOf(int slot) {
        int known = longWalks == null ? KeyedRows.ABSENT : longWalks.firstEntries.find(slot);
        return longWalks == null || known == KeyedRows.ABSENT ? NO_ENTRY : longWalks.firstEntries.get(known, 1);
    }

    /** Follows a chain, and returns null if a scan has found the wanted row's entry meanwhile. */
    private @Nullable Walk walk(long start, int wanted) {
        int width = rows.width();
        long[] values = new long[BLOCK_ROWS * width];
        long found = 0;
        long steps = 0;
        for (long entry = start; entry >= logSize; entry = log.previous(entry)) {
            int slot = log.slotOf(entry);
            found |= UndoLog.bitOf(slot);
            for (int field = 1; field < width; field++) {
                values[slot % BLOCK_ROWS * width + field] = log.valueOf(entry, field);
            }
            if (++steps % STEPS_BETWEEN_SCANS == 0) {
                onLongWalk.run();
                longWalks().scanBefore(entry);
                if (firstEntryOf(wanted) != NO_ENTRY) {
                    return null;
                }
            }
        }
        Walk walk = new Walk(start, found, values);
        if (steps >= STEPS_BETWEEN_SCANS) {
            longWalks().keep(walk);
        }
        return walk;
    }

    private LongWalks longWalks() {
        if (longWalks == null) {
            longWalks = new LongWalks();
        }
        return longWalks;
    }

    /** What long walks along chains have found, kept for later rows. Most readers never make one. */
    private final class LongWalks {
        final Map<Long, Walk> byStart = new HashMap<>();

        /** From a slot to its first entry, for all entries before {@link #scanned}. */
        final KeyedRows firstEntries = new KeyedRows(2);

        private long scanned = logSize;

        void scanBefore(long limit) {
            for (long end = Math.min(limit, scanned + ENTRIES_PER_SCAN);
                    scanned < end && firstEntries.size() < MAX_SCANNED_ROWS;
                    scanned++) {
                int next = firstEntries.size();
                if (firstEntries.insert(log.slotOf(scanned)) == next) {
                    firstEntries.set(next, 1, scanned);
                }
            }
        }

        void keep(Walk walk) {
            if ((long) byStart.size() * walk.values().length * Long.BYTES < MAX_KEPT_BYTES) {
                byStart.put(walk.start(), walk);
            }
        }
    }
}
