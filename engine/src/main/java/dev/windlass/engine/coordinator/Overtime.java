package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.SpareTime;

/**
 * Gives a job's {@linkplain Finish#URGENT_WORK urgent work} more time than the windows have to spare, by letting them be a little
 * late. A loaded cluster with short windows has no spare time while it is on time, since it fills each window with small passes.
 * Once it lags by a fixed amount, it needs only one pass for each window, and the rest of the time is free.
 */
final class Overtime {
    /** Urgent work stops once a batch's first window has been due for this long. */
    private static final long MOST_OVERDUE_MILLIS = 1_500;

    /** The most overtime for one batch. A failure undoes the running pass, so a pass stays short even if windows are long. */
    private static final long MOST_MILLIS = 2_500;

    /** However late a window is, urgent work gets a third of the window's length. */
    private static final int LATE_SHARE_DIVISOR = 3;

    /**
     * The cost that is assumed for a superstep. The work's own supersteps are long, and measuring those would make it seem to have
     * ever less time.
     */
    private static final long SUPERSTEP_MILLIS = 10;

    private Overtime() {}

    /**
     * Returns the spare time for each of a batch's windows: the overtime if the job has urgent work and that is longer, or else
     * {@code usual}.
     */
    static SpareTime orElse(
            SpareTime usual, EngineSettings settings, Control control, long[] windows, long clusterTime) {
        if (!control.results().hasUrgentWork()) {
            return usual;
        }
        long dueAt = settings.startOf(windows[0] + 1) + settings.grace().toMillis();
        long untilTooLate = control.watermark().clock() == ClockMode.WALL
                ? Math.min(MOST_MILLIS, dueAt + MOST_OVERDUE_MILLIS - clusterTime)
                : 0;
        long share = control.passes().count() > 0
                ? 0
                : Math.min(MOST_OVERDUE_MILLIS, settings.window().toMillis() / LATE_SHARE_DIVISOR);
        long millis = Math.max(untilTooLate / windows.length, share);
        return millis < usual.millis() ? usual : new SpareTime(millis, SUPERSTEP_MILLIS, /* isOvertime= */ true);
    }
}
