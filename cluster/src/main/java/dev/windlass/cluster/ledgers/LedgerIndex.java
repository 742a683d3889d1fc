package dev.windlass.cluster.ledgers;

import java.util.Arrays;

/** Where each entry of a ledger is in its file. It is never stored, since a {@link LedgerScan} can always make it again. */
final class LedgerIndex {
    private static final int LENGTH_BITS = 22;

    /** By entry id, the entry's position in the upper bits and its length in the lower, or 0 if it is missing. */
    private long[] places = {};

    private long lastId = -1;

    /** Adds an entry. Of two copies it keeps the later, since that may be the repair of the other. */
    void add(long entryId, long position, int length) {
        int index = Math.toIntExact(entryId);
        if (index >= places.length) {
            places = Arrays.copyOf(places, Math.max(index + 1, 2 * places.length));
        }
        places[index] = Math.max(places[index], position << LENGTH_BITS | length);
        lastId = Math.max(lastId, entryId);
    }

    boolean has(long entryId) {
        return entryId >= 0 && entryId <= lastId && places[(int) entryId] != 0;
    }

    long positionOf(long entryId) {
        return places[(int) entryId] >>> LENGTH_BITS;
    }

    int lengthOf(long entryId) {
        return (int) (places[(int) entryId] & ((1 << LENGTH_BITS) - 1));
    }

    /** Returns the highest id that it has below the given one, or -1. */
    long lastBefore(long entryId) {
        long found = Math.min(lastId, entryId - 1);
        while (found >= 0 && !has(found)) {
            found--;
        }
        return found;
    }

    long bytes() {
        return (long) places.length * Long.BYTES;
    }
}
