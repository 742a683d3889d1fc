package dev.windlass.engine.backup;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Shape;

/**
 * What a backup holds besides its partitions' pages.
 *
 * @param commit the publication of its window alone
 * @param isLive whether the cluster's windows closed as time passed when the backup was taken, whatever had closed this window
 */
public record Head(Shape shape, Commit commit, boolean isLive) {
    public long window() {
        return commit.last();
    }
}
