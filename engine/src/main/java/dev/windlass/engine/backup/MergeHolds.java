package dev.windlass.engine.backup;

import dev.windlass.api.SetsSpec;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.LocalCopies;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps all nodes from merging later windows into one that is being backed up, which would lose the last times of its sets. Each call of
 * the backup renews the hold. Until it ends the voters repeat it, for nodes that have just started. If all that fails, the backup says of
 * some last times that they are unknown.
 */
final class MergeHolds {
    /** A node that has just started waits longer than this for its first merge. */
    private static final long REPEAT_MILLIS = 2_000;

    /** Outlasts a failover, and a page on a slow line. */
    private static final long HOLD_MILLIS = 60_000;

    private final NodeContext node;
    private final LocalCopies copies;

    /** Until when each window is held. */
    private final Map<Long, Long> holds = new HashMap<>();

    MergeHolds(NodeContext node, LocalCopies copies) {
        this.node = node;
        this.copies = copies;
        node.rpc().serveNotices(BackupCalls.HoldMerges.class, (_, hold) -> note(hold));
    }

    /** Does nothing if some node has just done so. */
    void renew(long window) {
        boolean hasSets = !node.catalog().job().declared(SetsSpec.class).isEmpty();
        if (hasSets && millisLeft(window) < HOLD_MILLIS - REPEAT_MILLIS) {
            var hold = new BackupCalls.HoldMerges(window, HOLD_MILLIS);
            note(hold);
            tellOthers(hold);
        }
    }

    private void note(BackupCalls.HoldMerges hold) {
        if (!holds.containsKey(hold.window())) {
            node.fibers().spawn(() -> repeat(hold.window()));
        }
        holds.merge(hold.window(), node.fibers().now() + hold.millis(), Math::max);
        copies.holdMerges(hold.window(), hold.millis());
    }

    /** Each repetition is a little shorter than what is left, so that the voters do not keep a hold alive among themselves. */
    private void repeat(long window) {
        do {
            node.fibers().sleep(REPEAT_MILLIS);
            long millis = millisLeft(window) - REPEAT_MILLIS;
            if (millis > 0 && node.id() < node.lineup().voters()) {
                tellOthers(new BackupCalls.HoldMerges(window, millis));
            }
        } while (millisLeft(window) > 0);
        holds.remove(window);
    }

    private long millisLeft(long window) {
        return holds.containsKey(window) ? holds.get(window) - node.fibers().now() : 0;
    }

    private void tellOthers(BackupCalls.HoldMerges hold) {
        node.lineup()
                .nodes()
                .filter(other -> other != node.id())
                .forEach(other -> node.rpc().tell(other, hold));
    }
}
