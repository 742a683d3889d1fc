package dev.windlass.components.contraction.heights;

/**
 * The trees that count in one ring. Rows of any other tree are left over from earlier times or from absorbed rings, and prove nothing.
 *
 * @param previous still counts while the current one grows, provided that its anchor is shown to lead down to the current one
 */
record Trees(long current, long previous) {
    static final Trees NONE = new Trees(Tree.NONE, Tree.NONE);

    /** The height of an account that is in neither. */
    static final long UNRANKED = Long.MAX_VALUE;

    /** Returns a number that orders the accounts of both trees. */
    long heightOf(long tree, long level) {
        if (tree == Tree.NONE) {
            return UNRANKED;
        }
        return tree == current ? level : tree == previous ? Heights.LEVELS + level : UNRANKED;
    }
}
