package dev.windlass.engine.coordinator;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.unstable.BackedUpInput;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.state.CarriedState;
import org.jspecify.annotations.Nullable;

/**
 * What the job has done.
 *
 * @param lastWithInput the latest published window that had input, however long ago it expired
 * @param underway the work that every partition has stored, and that is not published
 */
record Results(History history, long lastWithInput, Underway underway) {
    static final Results NONE =
            new Results(History.EMPTY, CarriedState.NO_WINDOW, new Underway(Passes.NONE, null, null));

    /**
     * Finished passes, and the latest save (cut) of the loop of the pass after them.
     *
     * @param cancelledBuild the build of the job that an operator has stopped, if any
     */
    record Underway(
            Passes passes,
            Attachment.@Nullable Cut cut,
            @Nullable Long cancelledBuild) {}

    /** Returns the window from which the job's last pass has {@linkplain Finish#wakeAt asked} for passes without input. */
    long wake() {
        return latest(Finish.WAKE);
    }

    /** Tells whether the job's last pass has left work without which its window must not be published. */
    boolean needsAnotherPass() {
        return wake() == BackedUpInput.UNFINISHED
                || latest(Finish.AWAITING_CLOSE) > 0
                || wantsPassBeforeInput(history.published() + 1);
    }

    /** Tells whether the job has asked for its next pass over a window to get no input, and has not used up the passes allowed for that. */
    boolean wantsPassBeforeInput(long window) {
        return latest(Finish.BEFORE_INPUT) <= window && underway.passes().count() < LoopContext.MAX_PASSES_BEFORE_INPUT;
    }

    boolean hasWorkAtStake() {
        return latest(Finish.WORK_AT_STAKE) > 0;
    }

    boolean hasUrgentWork() {
        return latest(Finish.URGENT_WORK) > 0;
    }

    long latest(Aggregate wanted) {
        for (Commit.Total total :
                underway.passes().count() > 0 ? underway.passes().totals() : history.totals()) {
            if (total.name().equals(wanted.name())) {
                return total.value();
            }
        }
        return wanted.identity();
    }

    Results withUnderway(Passes passes, Attachment.@Nullable Cut cut) {
        return new Results(history, lastWithInput, new Underway(passes, cut, underway.cancelledBuild()));
    }

    Results withCancelled(@Nullable Long build) {
        return new Results(history, lastWithInput, new Underway(underway.passes(), underway.cut(), build));
    }

    Results withHistory(History next) {
        Attachment.Cut cut = underway.cut();
        boolean keepsCut = cut != null && cut.window() > next.published();
        boolean keepsPasses = keepsCut || next.published() == history.published();
        long withInput = next.recent().stream()
                .filter(commit -> commit.records() > 0)
                .mapToLong(Commit::last)
                .reduce(lastWithInput, Math::max);
        return new Results(next, withInput, underway)
                .withUnderway(keepsPasses ? underway.passes() : Passes.NONE, keepsCut ? cut : null);
    }
}
