package dev.windlass.components.contraction.heights;

import dev.windlass.api.Keys;

/**
 * The id of a tree of heights, in one long: a rank, and the root of the ring in which it was planted. No two trees ever share one.
 *
 * <p>A tree with a greater id is <em>stronger</em>. All of its accounts count as lower than all of a weaker tree's, so it may take those over.
 * The rank begins with the bit length of the ring's size, so a giant's tree is stronger than those of the small rings that it has absorbed.
 */
final class Tree {
    static final long NONE = 0;

    /** An extra node has one bit more than a slot. */
    private static final int NODE_BITS = 29;

    private static final int RANK_SHIFT = NODE_BITS + Short.SIZE;

    /** So many trees can follow each other in a ring before they count as those of a larger one. */
    private static final int SERIAL_BITS = 12;

    private Tree() {}

    /** Returns the id for a ring's next tree, which is stronger than any with the given rank. */
    static long next(long root, long ringSize, long aboveRank) {
        long rank = Math.max(aboveRank + 1, (long) sizeClassOfRing(ringSize) << SERIAL_BITS);
        return Math.multiplyExact(rank, 1L << RANK_SHIFT)
                | (long) Keys.addressPartition(root) << NODE_BITS
                | Keys.addressIndex(root);
    }

    static long rank(long tree) {
        return tree >>> RANK_SHIFT;
    }

    /** Returns the address of the node that keeps the tree's row of {@link Plantings}. */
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
