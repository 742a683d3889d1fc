package dev.windlass.components.contraction.heights;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.contraction.store.Register;

/**
 * Stores which {@link Trees} of heights are valid in the ring of each of one partition's roots. An instance lasts for one call of a
 * loop.
 *
 * <p>Only the rows of present roots are read. So when two rings merge, the surviving root's trees stay valid and the other's become
 * invalid, without any write here.
 */
final class Plantings {
    private static final int CURRENT = 1;
    private static final int PREVIOUS = 2;
    private static final int ANCHOR = 3;
    private static final int PREVIOUS_ANCHOR = 4;

    /**
     * The field with the {@linkplain Tree#rank rank} that the ring's next tree must exceed, so that it is stronger than
     * the earlier ones.
     */
    private static final int RANK = 5;

    /**
     * The field that counts how often accounts of the current tree have lost a link. Once that is too often, searches
     * get long, and the tree is replaced.
     */
    private static final int WEAR = 6;

    private final LoopPhase phase;
    private final Table rows;

    Plantings(LoopPhase phase) {
        this.phase = phase;
        rows = phase.table(HeightParts.PLANTINGS);
    }

    Trees treesOf(int root) {
        int row = rows.find(root);
        return row == KeyedRows.ABSENT ? Trees.NONE : new Trees(rows.get(row, CURRENT), rows.get(row, PREVIOUS));
    }

    long anchorOf(int root) {
        return rows.get(rows.find(root), ANCHOR);
    }

    long previousAnchorOf(int root) {
        return rows.get(rows.find(root), PREVIOUS_ANCHOR);
    }

    /**
     * Tells whether a ring's tree should be replaced: the ring has grown into a larger size class, or has lost so many links that
     * searches get long. The latter is taken to be so once accounts have lost a link more often than the ring has accounts. With
     * three links to two accounts, that is when about a third of the links have gone.
     */
    boolean needsNewTree(int root, long size) {
        long tree = treesOf(root).current();
        return tree != Tree.NONE
                && (Tree.sizeClassOfRing(size) > Tree.sizeClass(tree) || rows.get(rows.find(root), WEAR) > size);
    }

    /**
     * Makes a new tree the ring's current one, and returns it. It is stronger than the ring's last tree and than
     * {@code rival}, so it may take over their accounts. The caller must then offer the anchor level 0 in it.
     */
    long plant(long root, long size, long anchor, long rival) {
        int row = rows.insert(Keys.addressIndex(root));
        long tree = Tree.next(root, size, Math.max(rows.get(row, RANK), Tree.rank(rival)));
        rows.setPair(row, CURRENT, tree, rows.get(row, CURRENT));
        rows.setPair(row, ANCHOR, anchor, rows.get(row, ANCHOR));
        rows.setPair(row, RANK, Tree.rank(tree), 0);
        if (Tree.isWorn(tree)) {
            Register.HAS_WORN_RANKS.set(phase, 1);
        }
        return tree;
    }

    /**
     * Notes that a stronger tree has taken over some accounts of {@code tree}. That makes {@code tree} invalid, unless the stronger
     * one is the same ring's current tree. Tells whether {@code tree} is invalid, now or since earlier.
     */
    boolean noteOverrun(long tree, long stronger) {
        int row = rows.find(Keys.addressIndex(Tree.root(tree)));
        long current = rows.get(row, CURRENT);
        if (stronger == current || (tree != current && tree != rows.get(row, PREVIOUS))) {
            return stronger != current;
        }
        rows.setPair(row, CURRENT, tree == current ? Tree.NONE : current, Tree.NONE);
        rows.set(row, RANK, Math.max(rows.get(row, RANK), Tree.rank(stronger)));
        return true;
    }

    void addWear(long tree, long ends) {
        int row = rows.find(Keys.addressIndex(Tree.root(tree)));
        if (rows.get(row, CURRENT) == tree) {
            rows.set(row, WEAR, rows.get(row, WEAR) + ends);
        }
    }

    /** Forgets the trees and the ranks in a range of rows. */
    void reset(int from, int to) {
        for (int row = from; row < Math.min(to, rows.size()); row++) {
            if (rows.get(row, RANK) != 0) {
                rows.setPair(row, CURRENT, Tree.NONE, Tree.NONE);
                rows.set(row, RANK, 0);
            }
        }
    }
}
