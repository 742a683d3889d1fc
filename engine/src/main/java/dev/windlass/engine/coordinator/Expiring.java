package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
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
                .map(report -> report.answer().kept())
                .reduce(before.and(wanted(control)), Kept::and);
        return next.equals(history.kept()) ? control : control.withHistory(history.keeping(next));
    }

    /**
     * Returns the windows to keep, by the longest settings of any live node. Any node, this one too, may have been
     * started with the wrong ones.
     */
    private Kept wanted(Control control) {
        if (!roster.hearsMajorityOfVoters()) {
            return Kept.ALL;
        }
        Keeping longest = roster.nodes()
                .boxed()
                .flatMap(node -> roster.live(node).stream())
                .map(report -> report.program().keeping())
                .reduce(Keeping.of(settings), Keeping::or);
        return Kept.by(longest, closing.lastSurelyPast(control));
    }
}
