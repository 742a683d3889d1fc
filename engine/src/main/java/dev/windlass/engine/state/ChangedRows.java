package dev.windlass.engine.state;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Objects;

/**
 * The older rows that one window wrote to, numbered in the order of their first entries in the {@link UndoLog}. It takes a bit for each entry,
 * and reads only those entries that are asked for.
 */
final class ChangedRows {
    private final UndoLog log;
    private final long firstEntry;
    private final long endEntry;

    /** A bit for each entry that is its row's first. A window of several passes may have logged a row in each. */
    private final long[] firsts;

    private final int count;

    /**
     * Caches the last few {@link ChangedRows}, since they are read page by page. The collector frees them when the heap
     * is short.
     */
    static final class Recent {
        private static final int KEPT = 4;

        private final Deque<SoftReference<ChangedRows>> newestFirst = new ArrayDeque<>();

        /**
         * Returns the changed rows of a stretch of the log, among those before {@code endSlot}. Only one is computed at
         * a time.
         */
        synchronized ChangedRows of(UndoLog log, long firstEntry, long endEntry, int endSlot) {
            for (SoftReference<ChangedRows> kept : newestFirst) {
                ChangedRows rows = kept.get();
                if (rows != null && rows.firstEntry == firstEntry && rows.endEntry == endEntry) {
                    return rows;
                }
            }
            ChangedRows made = new ChangedRows(log, firstEntry, endEntry, endSlot);
            newestFirst.addFirst(new SoftReference<>(made));
            if (newestFirst.size() > KEPT) {
                newestFirst.removeLast();
            }
            return made;
        }

        /** Empties the cache. Call it after a roll-back, since the log's entry numbers are then used again. */
        synchronized void clear() {
            newestFirst.clear();
        }
    }

    private ChangedRows(UndoLog log, long firstEntry, long endEntry, int endSlot) {
        this.log = log;
        this.firstEntry = firstEntry;
        this.endEntry = endEntry;
        this.firsts = new long[Math.toIntExact(Math.ceilDiv(endEntry - firstEntry, Long.SIZE))];
        BitSet seen = new BitSet(firstEntry == endEntry ? 0 : endSlot);
        for (long offset = 0; offset < endEntry - firstEntry; offset++) {
            int slot = log.slotOf(firstEntry + offset);
            if (slot < endSlot && !seen.get(slot)) {
                seen.set(slot);
                firsts[(int) (offset / Long.SIZE)] |= 1L << offset;
            }
        }
        this.count = seen.cardinality();
    }

    int count() {
        return count;
    }

    int[] slots(int from, int to) {
        Objects.checkFromToIndex(from, to, count);
        int[] slots = new int[to - from];
        int number = 0;
        for (int word = 0; number < to; word++) {
            long bits = firsts[word];
            if (number + Long.bitCount(bits) <= from) {
                number += Long.bitCount(bits);
                continue;
            }
            for (; bits != 0 && number < to; bits &= bits - 1, number++) {
                if (number >= from) {
                    slots[number - from] =
                            log.slotOf(firstEntry + (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
            }
        }
        return slots;
    }
}
