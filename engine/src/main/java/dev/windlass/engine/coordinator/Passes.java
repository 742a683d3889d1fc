package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Report;
import java.util.List;

/**
 * What the finished passes over the window after the published one come to. Every partition has synced them, and no reader
 * sees them. Part of the stored format.
 *
 * @param supersteps of the longest
 * @param totals of the last
 * @param build of the job that ran them, and the pass after them as far as it has been cut
 * @param usedCache whether a later pass may need something that is only in the processes that ran these
 */
record Passes(int count, long records, int supersteps, List<Commit.Total> totals, long build, boolean usedCache) {
    static final Passes NONE = new Passes(0, 0, 0, List.of(), 0, false);

    Passes plus(Report.Result pass, List<Commit.Total> itsTotals, long itsBuild) {
        return new Passes(
                count + 1,
                records + pass.records(),
                Math.max(supersteps, pass.supersteps()),
                itsTotals,
                itsBuild,
                usedCache || pass.usedCache());
    }

    /**
     * Notes what a <em>cut</em> of the next pass, its loop saved part-way, depends on: the job's build, and whether it
     * used a cache.
     */
    Passes withCutOf(long itsBuild, boolean itUsedCache) {
        return new Passes(count, records, supersteps, totals, itsBuild, usedCache || itUsedCache);
    }

    /** Tells whether a node can go on from these passes, and from a saved part of the next, in a new plan. */
    boolean canBeContinuedBy(Report member) {
        return !usedCache && member.program().build() == build;
    }
}
