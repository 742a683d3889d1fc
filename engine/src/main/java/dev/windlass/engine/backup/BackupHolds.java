package dev.windlass.engine.backup;

import dev.windlass.api.SetsSpec;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.read.LocalCopies;
import java.util.HashMap;
import java.util.Map;

/**
 * Has all nodes keep what a backup needs of a window whose input expires meanwhile. Each call of the backup renews the hold. The
 * voters repeat it while the backup is kept away, since a node that starts has forgotten it.
 */
final class BackupHolds {
    private static final long RENEWAL_MILLIS = 2_000;
    private static final long REMINDER_MILLIS = 5_000;

    private final NodeContext node;
    private final LocalCopies copies;

    /** Until when each window is held. */
    private final Map<Long, Long> holds = new HashMap<>();

    private boolean reminding;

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
        dropEnded();
        holds.merge(hold.window(), node.fibers().now() + hold.millis(), Math::max);
        copies.holdForBackup(hold.window(), hold.millis());
        if (!reminding && node.id() < node.lineup().voters()) {
            reminding = true;
            node.fibers().spawn(this::remindOthers);
        }
    }

    private void remindOthers() {
        while (!holds.isEmpty()) {
            node.fibers().sleep(REMINDER_MILLIS);
            dropEnded();
            holds.keySet().stream()
                    .filter(window -> millisLeft(window) < TimeLimits.BACKUP_HOLD_MILLIS - REMINDER_MILLIS)
                    .forEach(window -> tellOthers(new BackupCalls.HoldWindow(window, millisLeft(window))));
        }
        reminding = false;
    }

    private void dropEnded() {
        holds.values().removeIf(end -> end <= node.fibers().now());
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
