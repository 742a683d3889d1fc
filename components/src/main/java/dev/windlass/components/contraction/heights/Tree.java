package dev.windlass.components.contraction.heights;

import dev.windlass.api.Keys;

/**
 * The id of a tree of heights, in one long: a rank, and the root of the ring in which the tree was started. No two trees share an id, until a
 * rebuild has erased all heights.
 *
 * <p>A tree with a greater id is <em>stronger</em>. All of its accounts count as lower than all of a weaker tree's, so it may take
 * those over. The rank's high bits are the bit length of the ring's size, so a huge ring's tree is stronger than those of the small
 * rings that it has absorbed.
 */
final class Tree {
    static final long NONE = 0;

    /**
     * The bits for the root's node number. That is one more than a slot needs, since an account that has changed rings gets a node
     * above all slots.
     */
    private static final int NODE_BITS = 29;

    private static final int RANK_SHIFT = NODE_BITS + Short.SIZE;

    /**
     * The low bits of a tree's rank, which count a ring's successive trees. After 4,096 trees they carry into the high
     * bits, which have the bit length of the ring's size.
     */
    private static final int SERIAL_BITS = 12;

    /** No ring is this large, so only very many successive trees lead to this class. It leaves ranks for 98,000 more. */
    private static final int WORN_CLASS = 40;

    private Tree() {}

    /** Returns the id for a ring's next tree, whose rank is higher than {@code aboveRank}. */
    static long next(long root, long ringSize, long aboveRank) {
        long rank = Math.max(aboveRank + 1, (long) sizeClassOfRing(ringSize) << SERIAL_BITS);
        return Math.multiplyExact(rank, 1L << RANK_SHIFT)
                | (long) Keys.addressPartition(root) << NODE_BITS
                | Keys.addressIndex(root);
    }

    /** Tells whether the ranks above a tree's are running out. Only a rebuild makes them start again. */
    static boolean isWorn(long tree) {
        return sizeClass(tree) >= WORN_CLASS;
    }

    static long rank(long tree) {
        return tree >>> RANK_SHIFT;
    }

    /**
     * Returns the address of the root for which the tree was started. {@link Plantings} stores the tree's state under
     * that root.
     */
    static long root(long tree) {
        return Keys.address(Short.toUnsignedInt((short) (tree >>> NODE_BITS)), (int) tree & ((1 << NODE_BITS) - 1));
    }

    static int sizeClass(long tree) {
        return (int) (rank(tree) >>> SERIAL_BITS);
    }

    static int sizeClassOfRing(long size) {
        return Long.SIZE - Long.numberOfLeadingZeros(size);
    }
}
