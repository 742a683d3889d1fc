package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.SpareTime;

/**
 * Gives a job's {@linkplain Finish#URGENT_WORK urgent work} more time than the windows have to spare. A loaded cluster with short windows
 * has none while it is on time, since it fills each window with small passes. With a fixed lag it needs one pass for each, and has the rest free.
 */
final class Overtime {
    /** The work stops when a batch's first window has been due for so long. */
    private static final long MOST_OVERDUE_MILLIS = 1_500;

    /** A failure undoes the running pass, so it stays short in a long window too. */
    private static final long MOST_MILLIS = 2_500;

    /** However late a window is, the work gets this part of its length. */
    private static final int LATE_SHARE_DIVISOR = 3;

    /** The work's own supersteps are long. If they were the measure, it would seem to have ever less time. */
    private static final long SUPERSTEP_MILLIS = 10;

    private Overtime() {}

    /** Returns the time for each of a batch's windows, which would have {@code usual} without such work. */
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
