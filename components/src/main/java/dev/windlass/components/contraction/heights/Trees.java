package dev.windlass.components.contraction.heights;

/**
 * The trees of heights that are valid in one ring. Heights in any other tree are left over from earlier times or from absorbed
 * rings, and prove nothing.
 *
 * @param previous stays valid while the current tree grows, provided that its anchor is shown to be connected to the current tree
 */
record Trees(long current, long previous) {
    static final Trees NONE = new Trees(Tree.NONE, Tree.NONE);

    /** The height of an account that is in neither of the two trees. */
    static final long UNRANKED = Long.MAX_VALUE;

    /** Returns one number that orders the accounts of both trees: all of the current tree are lower than all of the previous one. */
    long heightOf(long tree, long level) {
        if (tree == Tree.NONE) {
            return UNRANKED;
        }
        return tree == current ? level : tree == previous ? Heights.LEVELS + level : UNRANKED;
    }
}
