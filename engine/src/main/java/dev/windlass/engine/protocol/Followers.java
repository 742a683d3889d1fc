package dev.windlass.engine.protocol;

import java.util.Arrays;

/**
 * Where reads go when a partition's owner does not answer. It is a hint, and no answer depends on it.
 *
 * @param nodes for each partition, a node other than its owner that has lately had it in memory, or {@link #NOBODY}
 */
public record Followers(int[] nodes) {
    public static final int NOBODY = -1;

    public static Followers none(int partitions) {
        int[] nodes = new int[partitions];
        Arrays.fill(nodes, NOBODY);
        return new Followers(nodes);
    }

    /**
     * Returns a hash of the table. Directives carry only this, since the table of a large cluster is many times their
     * size.
     */
    public int fingerprint() {
        return Arrays.hashCode(nodes);
    }
}
