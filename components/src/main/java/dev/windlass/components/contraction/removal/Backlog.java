package dev.windlass.components.contraction.removal;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;

/**
 * A stored queue: an archive that is worked off from its start, and cleared whenever nothing is left. Rows must be
 * added in the order of their field 0.
 */
record Backlog(ArchiveSpec spec, Progress done, Lane lane) {
    void add(LoopPhase phase, Rows rows) {
        if (!rows.isEmpty()) {
            phase.archive(spec).append(rows);
        }
    }

    boolean hasAny(LoopPhase phase, long through) {
        Archive rows = phase.archive(spec);
        int next = (int) done.get(phase, lane.number);
        return next < rows.size() && rows.get(next, 0) <= through;
    }

    /**
     * Removes and returns up to {@code limit} of the first rows, as far as their field 0 is at most {@code through}.
     */
    Rows take(LoopPhase phase, long through, int limit) {
        if (!hasAny(phase, through)) {
            return new Rows(spec.width());
        }
        Archive rows = phase.archive(spec);
        int next = (int) done.get(phase, lane.number);
        Rows taken = rows.read(next, next + Math.min(rows.size() - next, limit));
        while (taken.get(taken.size() - 1, 0) > through) {
            taken.truncate(taken.size() - 1);
        }
        next += taken.size();
        if (next == rows.size()) {
            rows.clear();
            next = 0;
        }
        done.set(phase, lane.number, next);
        return taken;
    }
}
