package dev.windlass.components.contraction;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;

/**
 * An account's address, with a rank and a hash in the bits above it. Handles are compared as plain numbers, and hooks
 * only go up that order, so they form no cycle. Rank keeps the trees shallow across passes, and the hash keeps them
 * shallow within one, whatever the order of the ids.
 *
 * <p>A root's true rank is the bit length of its size when the pass began, and an attached account's is the one that it
 * last had as a root. A parent's is higher than its child's. A handle may understate the rank, but never overstates it.
 * So a root whose true handle is below some handle is not above that account, and can safely be hooked under it.
 */
final class Handle {
    private static final int ADDRESS_BITS = 48;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final long SURVIVOR = 1L << ADDRESS_BITS;
    private static final int HASH_SHIFT = ADDRESS_BITS + 1;
    private static final int HASH_BITS = 8;
    private static final int RANK_SHIFT = HASH_SHIFT + HASH_BITS;

    static final int HASHES = 1 << HASH_BITS;
    static final int MAX_PARTITIONS = 1 << (ADDRESS_BITS - Integer.SIZE);

    private Handle() {}

    /** Returns what the table says is above an account: its parent, or its own true handle if it is a root. */
    static long storedAbove(TableView accounts, long address) {
        return above(accounts, address, Forest.state(accounts, Keys.addressIndex(address)));
    }

    /** Returns the same for the address in field 0 of each row. */
    static long[] storedAbove(TableView accounts, Rows addresses) {
        long[] aboves = new long[addresses.size()];
        // No branch depends on these loads, so their cache misses overlap.
        for (int row = 0; row < aboves.length; row++) {
            aboves[row] = Forest.state(accounts, Keys.addressIndex(addresses.get(row, 0)));
        }
        for (int row = 0; row < aboves.length; row++) {
            aboves[row] = above(accounts, addresses.get(row, 0), aboves[row]);
        }
        return aboves;
    }

    /** Marks the true handle of a root that is known to stay one when the pass ends. */
    static long asSurvivor(long handle) {
        return handle | SURVIVOR;
    }

    static boolean isSurvivor(long handle) {
        return (handle & SURVIVOR) != 0;
    }

    static long address(long handle) {
        return handle & ADDRESS_MASK;
    }

    static boolean isSameAccount(long handle, long other) {
        return address(handle ^ other) == 0;
    }

    /** Returns a number below {@link #HASHES} that depends on the address alone. */
    static int hash(long handle) {
        return (int) (handle >>> HASH_SHIFT) & (HASHES - 1);
    }

    private static long above(TableView accounts, long address, long state) {
        return Forest.isRoot(state)
                ? of(address, Forest.sizeIn(state))
                : of(
                        Forest.parent(accounts, Keys.addressIndex(address)),
                        Forest.reference(state) == Forest.NONE ? 2 : 4);
    }

    private static long of(long address, long leastSize) {
        long rank = (long) Long.SIZE - Long.numberOfLeadingZeros(leastSize);
        return rank << RANK_SHIFT | (Keys.mix(address) & (HASHES - 1)) << HASH_SHIFT | address;
    }
}
