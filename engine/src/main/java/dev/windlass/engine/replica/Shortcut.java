package dev.windlass.engine.replica;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import java.util.List;

/**
 * Takes a standby's copy to a commit by the records that its owner has handed over, and so without reading a ledger. Nobody else
 * uses the replica until {@code release} is run.
 */
record Shortcut(MemoryCopy copy, JournalView journal, List<Logged> records, Committed committed, Runnable release) {
    /** Applies shortcuts. They share one task on a compute thread, and need none if no copy changes. */
    static void takeAll(Fibers fibers, List<Shortcut> shortcuts) {
        try {
            List<Shortcut> changing =
                    shortcuts.stream().filter(Shortcut::changesState).toList();
            if (!changing.isEmpty()) {
                fibers.compute(1, () -> changing.forEach(Shortcut::apply));
            }
            shortcuts.forEach(shortcut -> shortcut.copy.notePublished(shortcut.committed));
        } finally {
            shortcuts.forEach(shortcut -> shortcut.release.run());
        }
    }

    private boolean changesState() {
        return !records.isEmpty() || !copy.hasApplied(committed);
    }

    private void apply() {
        records.forEach(record -> copy.replay(record, journal.stampOf(record.span())));
        copy.applyCommitted(committed);
    }
}
