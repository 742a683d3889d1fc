package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Register;

/**
 * Estimates how much of a {@link Preparation} is done, for the {@code percent} in a retraction's status. Each slice
 * adds its share of what is left of its phase, so the estimate never falls. Only the partition with the log of
 * retractions keeps it, and stands for all.
 */
final class PreparedShare {
    /** How many removed links, in all partitions, are left for later slices to search from. */
    static final Aggregate NOTES_LEFT = Aggregate.sum("notes-left");

    // The progress, in millionths, that is shown at the end of the searching phase and of the reading phase.
    private static final long SEARCHED = 700_000;
    private static final long READ = 950_000;

    private enum Mark {
        /** The progress, in millionths, when the running slice began, and when it will have ended. */
        FROM,
        TO
    }

    private final boolean isKeptHere;
    private final Variables<Mark> marks;

    PreparedShare(LoopContext context) {
        isKeptHere = context.partition() == LoopContext.ORDERED_PARTITION;
        marks = new Variables<>(context, "prepared-share");
    }

    /**
     * Sets the range of progress for a slice that searches from {@code notes} removed links in all partitions. Call it in the
     * slice's second superstep.
     */
    void beginSearching(Superstep step, long notes) {
        begin(step, 0, SEARCHED, notes, notes + step.aggregated(NOTES_LEFT));
    }

    /**
     * Sets the range of progress for a slice that reads the links of {@code accounts} of this partition's {@code queued} accounts.
     * Call it at the slice's start.
     */
    void beginReading(Superstep step, long accounts, long queued) {
        begin(step, SEARCHED, READ, accounts, queued);
    }

    /** Updates the stored progress, given the fraction of the running slice that is done, from 0 to 1. */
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
