package dev.windlass.components.contraction;

import dev.windlass.api.Keys;

/** An account's address, with what is known of the account in the spare bits above it. A bare address is a handle. */
final class Handle {
    private static final int ADDRESS_BITS = 48;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

    /** The rank is the bit length of the component's size when the window began, and 0 if that is not known. */
    private static final int RANK_SHIFT = ADDRESS_BITS + 1;

    private static final long SURVIVOR = 1L << ADDRESS_BITS;

    static final int MAX_PARTITIONS = 1 << (ADDRESS_BITS - Integer.SIZE);

    private Handle() {}

    /** Returns the handle of an account that was a root when the window began. */
    static long ofRoot(long address, long size) {
        return address | rankOf(size) << RANK_SHIFT;
    }

    /** Returns the handle of a root that is known to stay one when the window ends. */
    static long ofSurvivor(long address) {
        return address | SURVIVOR;
    }

    static long address(long handle) {
        return handle & ADDRESS_MASK;
    }

    static boolean isRanked(long handle) {
        return handle >>> RANK_SHIFT != 0;
    }

    static boolean isSurvivor(long handle) {
        return (handle & SURVIVOR) != 0;
    }

    /**
     * Orders ranked handles. Hooks only go up this order, so they form no cycle. Rank keeps the trees shallow across
     * windows, and the hash keeps them shallow within one, whatever the order of the ids.
     */
    static boolean outranks(long handle, long other) {
        long difference = (handle >>> RANK_SHIFT) - (other >>> RANK_SHIFT);
        return difference != 0 ? difference > 0 : Keys.mix(handle) > Keys.mix(other);
    }

    private static long rankOf(long size) {
        return (long) Long.SIZE - Long.numberOfLeadingZeros(size);
    }
}
