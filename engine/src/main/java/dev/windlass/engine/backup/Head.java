package dev.windlass.engine.backup;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Shape;

/**
 * What a backup holds besides its partitions' pages.
 *
 * @param commit the publication of its window alone
 */
public record Head(Shape shape, Commit commit) {
    public long window() {
        return commit.last();
    }
}
