package dev.windlass.components.contraction.caps;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowPacking;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.store.Forest;

/**
 * Keeps an upper bound on the number of neighbours of each account of a partition that has a cap and is not full. A
 * bound takes only enough bits to count to the largest cap plus one, so at least four share a row of 8 bytes. An
 * instance is valid for one call of a loop.
 *
 * <p>A bound must include every neighbour that {@link CountedNeighbours} remembers for its account, even those whose
 * links have been removed. So whenever a bound is lowered, those neighbours are forgotten.
 *
 * <p>Both belong to the slot, and not to the id. A new id may find those of a gone id, or of one that was expected in its slot by a
 * window which then got a pass of its own. They are still an upper bound, but may be above the new id's cap.
 */
final class NeighbourBounds {
    static final TableSpec TABLE =
            new TableSpec("neighbour-bounds", 3).packedBy(_ -> new OneValue()).numbered();

    private static final int BOUNDS = 1;

    /**
     * The bytes of memory that caps may use for each account. What the account's bound on neighbours does not take of
     * this goes to the cache of counted neighbours.
     */
    private static final double BYTES_PER_ACCOUNT = 2;

    /** The cache of counted neighbours takes at most an eighth of the spare heap. */
    private static final int SPARE_HEAP_PER_BYTE = 8;

    private final CountedNeighbours counted;
    private final Table rows;
    private final int bits;
    private final int perRow;
    private final long mask;

    NeighbourBounds(LoopPhase phase, BindingRules rules) {
        rows = phase.table(TABLE);
        counted = phase.memo(CountedNeighbours.class, CountedNeighbours::new);
        bits = Integer.SIZE - Integer.numberOfLeadingZeros(rules.largestCap() + 1);
        perRow = (Long.SIZE - 1) / bits;
        mask = (1L << bits) - 1;
    }

    int get(int slot) {
        int row = slot / perRow;
        return row < rows.size() ? (int) (rows.get(row, BOUNDS) >>> shiftOf(slot) & mask) : 0;
    }

    /** Sizes the cache of counted neighbours. Call it before a pass's first {@link #isNew}. */
    void fitMemory(Superstep step, int partitions) {
        int accounts = step.table(Forest.ACCOUNTS).size();
        long bytes = (long) (accounts * (BYTES_PER_ACCOUNT - (double) Long.BYTES / perRow));
        counted.fit(accounts, partitions, Math.min(bytes, step.headroom().heapBytes() / SPARE_HEAP_PER_BYTE));
    }

    /**
     * Tells whether a neighbour may be missing from an account's upper bound on neighbours, and remembers it as
     * counted. If it returns true, the caller must raise or reset the bound within the pass.
     */
    boolean isNew(int slot, long neighbour) {
        return counted.add(slot, neighbour);
    }

    void raise(int slot, int bound) {
        set(slot, bound);
    }

    /** Replaces an account's upper bound on neighbours, and forgets which of its neighbours have been counted. */
    void reset(int slot, int bound) {
        counted.forget(slot);
        set(slot, bound);
    }

    /** Remembers a neighbour as counted. It must be included in the bound that {@link #reset} has just set. */
    void noteCounted(int slot, long neighbour) {
        var _ = counted.add(slot, neighbour);
    }

    private void set(int slot, int bound) {
        if (bound > mask) {
            throw new IllegalArgumentException("A bound of " + bound + " is beyond every cap");
        }
        int row = slot / perRow;
        while (rows.size() <= row) {
            rows.insert(rows.size());
        }
        long before = rows.get(row, BOUNDS);
        long after = (before & ~(mask << shiftOf(slot))) | (long) bound << shiftOf(slot);
        if (after != before) {
            rows.set(row, BOUNDS, after);
        }
    }

    private int shiftOf(int slot) {
        return slot % perRow * bits;
    }

    /** Packs a row whose second value is always 0. Only a packed table can omit its keys from memory, and a packing needs two values. */
    private static final class OneValue implements RowPacking {
        @Override
        public long pack(long first, long second) {
            return first >= 0 && second == 0 ? first : NO_FIT;
        }

        @Override
        public long first(long packed) {
            return packed;
        }

        @Override
        public long second(long packed) {
            return 0;
        }
    }
}
