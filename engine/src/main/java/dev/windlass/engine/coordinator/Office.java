package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Voters;
import org.jspecify.annotations.Nullable;

/**
 * Who coordinates.
 *
 * @param aliveAt the cluster's time when this was written; it is written again every so often, as a lease
 * @param voters those that readers ask, unless the record is the first or of an earlier release
 */
record Office(long term, int holder, long aliveAt, @Nullable Voters voters) {
    static final Office NEVER_HELD = new Office(0, -1, 0, null);

    Office claimedBy(int node) {
        return new Office(term + 1, node, aliveAt, voters);
    }

    Office renewedAt(long time) {
        return new Office(term, holder, time, voters);
    }

    Office with(Voters next) {
        return new Office(term, holder, aliveAt, next);
    }
}
