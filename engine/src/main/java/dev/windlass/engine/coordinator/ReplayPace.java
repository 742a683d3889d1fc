package dev.windlass.engine.coordinator;

import dev.windlass.api.LoopContext;

/**
 * Makes the windows of a replay wait for the job's own work, such as a retraction. Results can depend on the window in which that work
 * ends. The backed-up cluster had a window's length for it in each window, while a replay closes them all at once. So each replayed
 * window gets all the passes that the job can use, and the work ends in the earliest window that it can.
 */
final class ReplayPace {
    /** As many as an open window may have for the job's own work. */
    private static final int MAX_PASSES = LoopContext.MAX_PASSES / 4;

    private ReplayPace() {}

    static boolean appliesTo(long window, Control control) {
        return window < control.replayedBelow();
    }

    /** Tells whether the window after the published one gets a further pass, although its passes have taken all its input. */
    static boolean wantsAnotherPass(Control control) {
        long window = control.published() + 1;
        return appliesTo(window, control)
                && control.results().wake() <= window
                && control.passes().count() > 0
                && control.passes().count() < MAX_PASSES;
    }
}
