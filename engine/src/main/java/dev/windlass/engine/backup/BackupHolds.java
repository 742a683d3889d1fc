package dev.windlass.engine.backup;

import dev.windlass.api.SetsSpec;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.read.LocalCopies;
import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes all nodes keep what a running backup needs of its window, even if the window expires meanwhile. That is called
 * a hold here, and each call of the backup renews it. A node that starts reads the holds from the metadata, and the
 * voters repeat them for nodes that were cut off.
 */
final class BackupHolds {
    private static final long RENEWAL_MILLIS = 2_000;
    private static final long REMINDER_MILLIS = 5_000;
    private static final String KEY = "backup-holds";
    private static final StoredFormat<Stored> FORMAT =
            new StoredFormat<>("holds of backups", Stored.class, "BackupHolds");

    private final NodeContext node;
    private final LocalCopies copies;

    /** Until when each window is held. */
    private final Map<Long, Long> holds = new HashMap<>();

    private boolean reminding;

    private record Stored(List<Held> windows) {}

    /** {@code until} is by the wall clock, since no other outlasts a process. */
    private record Held(long window, long until) {}

    BackupHolds(NodeContext node, LocalCopies copies) {
        this.node = node;
        this.copies = copies;
        node.rpc().serveNotices(BackupCalls.HoldWindow.class, (_, hold) -> note(hold));
        if (hasSets()) {
            copies.setHoldsUnknown(true);
            node.fibers().spawn(this::recall);
        }
    }

    /** Extends the hold on a window, unless some node has just done so. */
    void renew(long window) {
        if (hasSets() && millisLeft(window) < TimeLimits.BACKUP_HOLD_MILLIS - RENEWAL_MILLIS) {
            var hold = new BackupCalls.HoldWindow(window, TimeLimits.BACKUP_HOLD_MILLIS);
            note(hold);
            tellOthers(hold);
            store(window);
        }
    }

    private boolean hasSets() {
        return !node.catalog().job().declared(SetsSpec.class).isEmpty();
    }

    private void recall() {
        for (Held held : current(node.fibers().retry(this::read, _ -> {}))) {
            note(new BackupCalls.HoldWindow(held.window(), held.until() - wallMillis()));
        }
        copies.setHoldsUnknown(false);
    }

    private void store(long window) {
        try {
            boolean stored = false;
            while (!stored) {
                Optional<Metadata.Versioned> before = read();
                List<Held> windows = new ArrayList<>(current(before));
                windows.removeIf(held -> held.window() == window);
                windows.add(new Held(window, wallMillis() + TimeLimits.BACKUP_HOLD_MILLIS));
                int version = before.map(Metadata.Versioned::version).orElse(Metadata.ABSENT);
                stored = node.fibers()
                        .await(node.platform()
                                .metadata()
                                .compareAndSet(KEY, version, FORMAT.encode(new Stored(windows))));
            }
        } catch (EngineException _) {
            // The nodes have been told, and the next renewal tries again.
        }
    }

    private Optional<Metadata.Versioned> read() {
        return node.fibers().await(node.platform().metadata().read(KEY));
    }

    /**
     * Returns the stored holds, without those that have ended or were dated by a clock so far ahead that they would
     * hardly ever end.
     */
    private List<Held> current(Optional<Metadata.Versioned> stored) {
        long now = wallMillis();
        return stored.stream()
                .flatMap(found -> FORMAT.decode(found.value()).windows().stream())
                .filter(held -> held.until() > now && held.until() <= now + 2 * TimeLimits.BACKUP_HOLD_MILLIS)
                .toList();
    }

    private long wallMillis() {
        return node.platform().scheduler().wallMillis();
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
