package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.SpareTime;
import dev.windlass.engine.protocol.SpareTime.Kind;
import java.util.function.LongSupplier;

/**
 * Says how much time each pass has for the job's own background work.
 *
 * <p>That work belongs in passes over an open window, where it delays nobody. A closed window gives it time only if there has lately
 * been no such pass, and never once that window is late. The exception is {@linkplain Finish#URGENT_WORK urgent work}, which gets <em>overtime</em>.
 */
final class Grants {
    /** The job's own work may delay a closed window by a quarter of the window's length, up to {@link #MOST_ONCE_CLOSED_MILLIS}. */
    private static final int CLOSED_DIVISOR = 4;

    private static final long MOST_ONCE_CLOSED_MILLIS = 1_000;

    /** The bound for a window without input, in which small work should end. */
    private static final long MOST_WITHOUT_INPUT_MILLIS = 2_000;

    /** A closed window is late once it has been due for this long. */
    private static final long LATE_MILLIS = 1_000;

    /** It is also late with more than this many windows waiting. A loaded cluster with very short windows always has a few. */
    private static final int MOST_WAITING = 3;

    /** On the manual clock no window is due, so the job's own work has this long unless input waits. */
    private static final long MANUAL_MILLIS = 30_000;

    /** Urgent work stops once a batch's first window has been due for this long. */
    private static final long MOST_OVERDUE_MILLIS = 1_500;

    /** The most overtime for one batch. A failure undoes the running pass, so a pass stays short. */
    private static final long MOST_OVERTIME_MILLIS = 2_500;

    /** However late a window is, urgent work gets a third of the window's length. */
    private static final int LATE_SHARE_DIVISOR = 3;

    /**
     * The cost that is assumed for a superstep of overtime. The work's own supersteps are long, and measuring those would make it seem
     * to have ever less time.
     */
    private static final long OVERTIME_SUPERSTEP_MILLIS = 10;

    private final EngineSettings settings;
    private final LongSupplier superstepMillis;
    private long lastWithOpenPass = Long.MIN_VALUE;
    private long lastClosed = Long.MIN_VALUE;

    /** {@code superstepMillis} tells what a superstep has lately cost. */
    Grants(EngineSettings settings, LongSupplier superstepMillis) {
        this.settings = settings;
        this.superstepMillis = superstepMillis;
    }

    /**
     * Returns the time for a pass over the open window. The pass should be over before the window is due, and leave time for its
     * input. An overdue window waits for a sender, and the longer it has waited, the longer its passes get.
     */
    SpareTime whileOpen(Control control, long clusterTime) {
        if (!isOnWallClock(control)) {
            return withoutHurry();
        }
        lastWithOpenPass = control.published() + 1;
        long untilDue = Math.abs(dueAt(lastWithOpenPass) - clusterTime);
        return yielding(Math.min(untilDue * 3 / 4, mostWhileOpen()));
    }

    /**
     * Returns the time that a window's first pass has in a cluster that is on time. It assumes that supersteps take almost no time,
     * since the last pass is no guide, so only the clock ends the work.
     */
    SpareTime asIfOpen() {
        return new SpareTime(mostWhileOpen(), 1, Kind.FIRM);
    }

    /** Returns the time for a pass that delays nobody, as on the manual clock. */
    SpareTime withoutHurry() {
        return firm(MANUAL_MILLIS);
    }

    /** Returns the time for a pass over a closed window. It is for all of that window's passes together, so only the first gets any. */
    SpareTime onceClosed(Control control, long window, boolean othersWait, long clusterTime) {
        boolean isFirst = window != lastClosed;
        lastClosed = window;
        if (!isFirst || othersWait) {
            return yielding(0);
        }
        if (!isOnWallClock(control)) {
            return withoutHurry();
        }
        boolean isLate = clusterTime - dueAt(window) > LATE_MILLIS
                || window + MOST_WAITING < control.watermark().firstOpen();
        // After one miss, ending soon probably lets the next window have a pass while it is open again.
        if (isLate || lastWithOpenPass >= window - 1) {
            return yielding(0);
        }
        return yielding(shareOfWindow(MOST_ONCE_CLOSED_MILLIS));
    }

    /**
     * Returns the time for a closed window without input, which runs only for the job's own work. Small work should end in it, as it
     * would if no other windows were waiting.
     */
    SpareTime withoutInput(Control control, long window) {
        boolean isFirst = window != lastClosed;
        lastClosed = window;
        return isFirst && !isOnWallClock(control) ? withoutHurry() : firm(shareOfWindow(MOST_WITHOUT_INPUT_MILLIS));
    }

    /**
     * Returns the time for each of a batch's windows: overtime if the job has urgent work and that is longer, or else {@code usual}.
     *
     * <p>A loaded cluster with short windows has no spare time while it is on time, since it fills each window with small passes. Once
     * it lags by a fixed amount, it needs only one pass for each window, and the rest of the time is free. Long windows have that time
     * while they are open.
     */
    SpareTime withOvertime(SpareTime usual, Control control, long[] windows, long clusterTime) {
        if (!control.results().hasUrgentWork()) {
            return usual;
        }
        long untilTooLate = isOnWallClock(control) && mostWhileOpen() < MOST_OVERTIME_MILLIS
                ? Math.min(MOST_OVERTIME_MILLIS, dueAt(windows[0]) + MOST_OVERDUE_MILLIS - clusterTime)
                : 0;
        boolean isClosed = windows[0] < control.watermark().firstOpen();
        long share = control.passes().count() > 0 || !isClosed
                ? 0
                : Math.min(MOST_OVERDUE_MILLIS, settings.window().toMillis() / LATE_SHARE_DIVISOR);
        long millis = Math.max(untilTooLate / windows.length, share);
        return millis <= usual.millis() ? usual : new SpareTime(millis, OVERTIME_SUPERSTEP_MILLIS, Kind.OVERTIME);
    }

    private SpareTime yielding(long millis) {
        return new SpareTime(millis, superstepMillis.getAsLong(), Kind.YIELDING);
    }

    private SpareTime firm(long millis) {
        return new SpareTime(millis, superstepMillis.getAsLong(), Kind.FIRM);
    }

    private long mostWhileOpen() {
        return settings.window().toMillis() / 2;
    }

    private long shareOfWindow(long mostMillis) {
        return Math.min(mostMillis, settings.window().toMillis() / CLOSED_DIVISOR);
    }

    private long dueAt(long window) {
        return settings.startOf(window + 1) + settings.grace().toMillis();
    }

    private static boolean isOnWallClock(Control control) {
        return control.watermark().clock() == ClockMode.WALL;
    }
}
