package dev.windlass.components.contraction.store;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;

/**
 * An account's address, with a rank in the bits above it. Hooks only go up the order of {@link #priority}, so they form no
 * cycle. Rank keeps the trees shallow across passes, and a hash keeps them shallow within one, whatever the order of the ids.
 *
 * <p>A root's true rank is the bit length of its size when the pass began, and an attached account's is the one that it
 * last had as a root. A parent's is higher than its child's. A handle may understate the rank, but never overstates it.
 * So an account whose true handle is below some handle is not above that account, and can safely be hooked under it.
 */
public final class Handle {
    private static final int ADDRESS_BITS = 48;
    public static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    public static final long SLOT_MASK = (1L << Integer.SIZE) - 1;
    private static final long SURVIVOR = 1L << ADDRESS_BITS;
    private static final int RANK_SHIFT = ADDRESS_BITS + 1;

    public static final int MAX_PARTITIONS = 1 << (ADDRESS_BITS - Integer.SIZE);

    private Handle() {}

    /**
     * Returns what the table says is above an account: its parent, or its own handle, with the exact rank, if it is a
     * root.
     */
    public static long storedAbove(TableView accounts, long address) {
        int slot = Keys.addressIndex(address);
        long state = Forest.state(accounts, slot);
        return Forest.isRoot(state) ? ofRoot(address, state) : ofParent(Forest.parent(accounts, slot), state);
    }

    /** Returns the handle of the parent, or its own for a root, of the account in field 0 of each row. */
    public static long[] storedAbove(Table accounts, Rows addresses) {
        int[] slots = new int[addresses.size()];
        for (int row = 0; row < slots.length; row++) {
            slots[row] = Keys.addressIndex(addresses.get(row, 0));
        }
        accounts.prefetch(slots, 0, slots.length);
        long[] aboves = new long[slots.length];
        for (int row = 0; row < aboves.length; row++) {
            aboves[row] = storedAbove(accounts, address(addresses.get(row, 0)));
        }
        return aboves;
    }

    /** Returns a root's handle with its exact rank, given its state. */
    public static long ofRoot(long address, long state) {
        return ofRing(address, Forest.sizeIn(state));
    }

    /** Returns a root's handle with its exact rank, given the size of its ring. */
    public static long ofRing(long address, long size) {
        return of(address, Long.SIZE - Long.numberOfLeadingZeros(size));
    }

    /** Returns an attached account's own handle. Its rank is the lower bound that the account's state gives. */
    public static long ofAttached(long address, long state) {
        return of(address, leastFormerRank(state));
    }

    /** Returns a parent's handle. Its rank is the lower bound that follows from its child's state. */
    public static long ofParent(long parent, long childState) {
        return of(parent, leastFormerRank(childState) + 1);
    }

    /** Orders handles by rank, and then by a hash of the address. No two accounts share a priority. */
    public static long priority(long handle) {
        // Each step of this hash is a bijection on the address's bits, so no two addresses collide.
        long hash = (handle * 0x9e3779b97f4bL) & ADDRESS_MASK;
        hash = ((hash ^ (hash >>> (ADDRESS_BITS / 2))) * 0xbf58476d1ce5L) & ADDRESS_MASK;
        return (long) rank(handle) << ADDRESS_BITS | hash;
    }

    /**
     * Sets the bit in a root's handle that says that it will still be a root when the pass ends. The handle must have
     * its exact rank.
     */
    public static long asSurvivor(long handle) {
        return handle | SURVIVOR;
    }

    public static boolean isSurvivor(long handle) {
        return (handle & SURVIVOR) != 0;
    }

    public static long address(long handle) {
        return handle & ADDRESS_MASK;
    }

    public static boolean isSameAccount(long handle, long other) {
        return address(handle ^ other) == 0;
    }

    static long of(long address, int rank) {
        return (long) rank << RANK_SHIFT | address;
    }

    static int rank(long handle) {
        return (int) (handle >>> RANK_SHIFT);
    }

    private static int leastFormerRank(long state) {
        return Forest.wasRing(state) ? 2 : 1;
    }
}
