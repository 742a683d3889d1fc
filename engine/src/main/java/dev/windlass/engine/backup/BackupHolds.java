package dev.windlass.engine.backup;

import dev.windlass.api.SetsSpec;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.read.LocalCopies;
import java.util.HashMap;
import java.util.Map;

/**
 * Has all nodes keep what a backup needs of a window whose input expires meanwhile. Each call of the backup renews the hold.
 */
final class BackupHolds {
    private static final long RENEWAL_MILLIS = 2_000;

    private final NodeContext node;
    private final LocalCopies copies;

    /** Until when each window is held. */
    private final Map<Long, Long> holds = new HashMap<>();

    BackupHolds(NodeContext node, LocalCopies copies) {
        this.node = node;
        this.copies = copies;
        node.rpc().serveNotices(BackupCalls.HoldWindow.class, (_, hold) -> note(hold));
    }

    /** Does nothing if some node has just done so. */
    void renew(long window) {
        boolean hasSets = !node.catalog().job().declared(SetsSpec.class).isEmpty();
        if (hasSets && millisLeft(window) < TimeLimits.BACKUP_HOLD_MILLIS - RENEWAL_MILLIS) {
            var hold = new BackupCalls.HoldWindow(window, TimeLimits.BACKUP_HOLD_MILLIS);
            note(hold);
            tellOthers(hold);
        }
    }

    private void note(BackupCalls.HoldWindow hold) {
        holds.values().removeIf(until -> until <= node.fibers().now());
        holds.merge(hold.window(), node.fibers().now() + hold.millis(), Math::max);
        copies.holdForBackup(hold.window(), hold.millis());
    }

    private long millisLeft(long window) {
        return holds.containsKey(window) ? holds.get(window) - node.fibers().now() : 0;
    }

    private void tellOthers(BackupCalls.HoldWindow hold) {
        node.lineup()
                .nodes()
                .filter(other -> other != node.id())
                .forEach(other -> node.rpc().tell(other, hold));
    }
}
