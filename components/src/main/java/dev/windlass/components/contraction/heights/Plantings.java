package dev.windlass.components.contraction.heights;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.HeightParts;

/**
 * Says which {@link Trees} count in the ring of each of one partition's roots. It is valid for one call of a loop.
 *
 * <p>Nobody reads the row of a root that has been attached. So when two rings merge, the survivor's trees count and the other's do not, and
 * the merge writes nothing here.
 */
final class Plantings {
    private static final int CURRENT = 1;
    private static final int PREVIOUS = 2;
    private static final int ANCHOR = 3;
    private static final int PREVIOUS_ANCHOR = 4;

    /** The next tree must be stronger than this rank. */
    private static final int RANK = 5;

    /** How many ends of removed links the current tree has had. */
    private static final int WEAR = 6;

    private final Table rows;

    Plantings(LoopPhase phase) {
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

    /** Tells whether a ring has outgrown its tree, or has lost so many links that searches get long. That is once the tree has had as many ends as the ring has accounts: with three links to two accounts, when about a third of the links have gone. */
    boolean needsNewTree(int root, long size) {
        long tree = treesOf(root).current();
        return tree != Tree.NONE
                && (Tree.sizeClassOfRing(size) > Tree.sizeClass(tree) || rows.get(rows.find(root), WEAR) > size);
    }

    /** Returns a ring's next tree, which is stronger than its last and than {@code rival}. The caller has to offer it to the anchor. */
    long plant(long root, long size, long anchor, long rival) {
        int row = rows.insert(Keys.addressIndex(root));
        long tree = Tree.next(root, size, Math.max(rows.get(row, RANK), Tree.rank(rival)));
        rows.setPair(row, CURRENT, tree, rows.get(row, CURRENT));
        rows.setPair(row, ANCHOR, anchor, rows.get(row, ANCHOR));
        rows.setPair(row, RANK, Tree.rank(tree), 0);
        return tree;
    }

    /** Some accounts of a tree now lead down into a stronger one. Unless that is its successor, it counts no more. Tells whether it did count. */
    boolean noteOverrun(long tree, long stronger) {
        int row = rows.find(Keys.addressIndex(Tree.root(tree)));
        long current = rows.get(row, CURRENT);
        if (stronger == current || (tree != current && tree != rows.get(row, PREVIOUS))) {
            return false;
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

    void dropAll() {
        for (int row = 0; row < rows.size(); row++) {
            if (rows.get(row, CURRENT) != Tree.NONE) {
                rows.setPair(row, CURRENT, Tree.NONE, Tree.NONE);
            }
        }
    }
}
