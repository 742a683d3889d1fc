package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Register;

/**
 * Guesses for the status how much of a {@link Preparation} is done. Each slice takes its share of what its phase has left, so the guess
 * never falls. The partition that readers ask stands for all.
 */
final class PreparedShare {
    /** The notes that later slices will search from. */
    static final Aggregate NOTES_LEFT = Aggregate.sum("notes-left");

    // The millionths that are done at the end of these phases.
    private static final long SEARCHED = 700_000;
    private static final long READ = 950_000;

    private enum Mark {
        /** What was done when the slice began, and what will be when it ends. */
        FROM,
        TO
    }

    private final boolean isKeptHere;
    private final Variables<Mark> marks;

    PreparedShare(LoopContext context) {
        isKeptHere = context.partition() == LoopContext.ORDERED_PARTITION;
        marks = new Variables<>(context, "prepared-share");
    }

    /** Comes in the superstep after the entry of a slice that searches from so many notes in all. */
    void beginSearching(Superstep step, long notes) {
        begin(step, 0, SEARCHED, notes, notes + step.aggregated(NOTES_LEFT));
    }

    /** Comes at the entry of a slice that reads so many of the accounts in this partition's queue. */
    void beginReading(Superstep step, long accounts, long queued) {
        begin(step, SEARCHED, READ, accounts, queued);
    }

    /** Takes the part of the slice that is done, from 0 to 1. */
    void advance(Superstep step, double done) {
        long from = marks.get(Mark.FROM);
        long now = from + (long) (done * (marks.get(Mark.TO) - from));
        if (isKeptHere && now > Register.PREPARED_MILLIONTHS.get(step)) {
            Register.PREPARED_MILLIONTHS.set(step, now);
        }
    }

    private void begin(Superstep step, long startOfPhase, long endOfPhase, long taken, long left) {
        long from = Math.max(startOfPhase, Register.PREPARED_MILLIONTHS.get(step));
        marks.set(Mark.FROM, from);
        marks.set(Mark.TO, left == 0 ? endOfPhase : from + Math.max(0, endOfPhase - from) * taken / left);
    }
}
