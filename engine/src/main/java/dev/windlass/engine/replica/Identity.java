package dev.windlass.engine.replica;

import dev.windlass.engine.page.DamagedCopy;

/** Whose state a local file holds. It is compared before anything else in the file is used. Part of the stored format. */
record Identity(String cluster, int partition) {
    /** Throws {@link DamagedCopy} unless a file's identity is this one. */
    void require(Identity stored) {
        if (!equals(stored)) {
            throw new DamagedCopy("Its files belong to partition " + stored.partition + " of "
                    + (cluster.equals(stored.cluster) ? "this cluster" : "cluster " + stored.cluster));
        }
    }
}
