package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Kept;
import dev.windlass.engine.protocol.Report;
import java.util.List;

/** Decides which windows expire. Nothing is deleted, on any node, until the control record says so. */
record Expiring(EngineSettings settings, Roster roster, HistoryPages pages, WallClosing closing) {
    Control advance(Control control) {
        if (control.progress().isRestoring()) {
            return control;
        }
        History history = control.history();
        // Releases before 0.4.0 left no record of what they deleted, so only the history and the partitions know that.
        Kept before = history.kept() == null ? new Kept(pages.firstWindow(history), 0) : history.kept();
        Kept next = roster.allCurrent(control.plan()).orElse(List.of()).stream()
                .map(Report::kept)
                .reduce(before.and(Kept.by(settings, closing.lastSurelyPast(control))), Kept::and);
        return next.equals(history.kept()) ? control : control.withHistory(history.keeping(next));
    }
}
