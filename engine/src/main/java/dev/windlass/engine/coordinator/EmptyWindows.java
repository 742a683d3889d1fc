package dev.windlass.engine.coordinator;

import dev.windlass.api.DueWindows;
import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.protocol.NodeContext;

/**
 * Says which closed windows without input get a pass. One that is {@linkplain DueWindows due} always does. The job's {@linkplain Finish#wakeAt other
 * work} gets each at first, and ever fewer if it lasts, since work that waits for room must not hold up a gap of years.
 */
final class EmptyWindows {
    private static final int RUNS_BEFORE_SKIPPING = 64;
    private static final int RUNS_PER_DOUBLING = 16;

    /** On the wall clock later windows wait meanwhile, so the stride also doubles with time. */
    private static final int MILLIS_PER_DOUBLING = 1_000;

    private static final int MOST_DOUBLINGS = 61;

    private final NodeContext node;

    // The runs without input since the job last had no such work, or no window waited.
    private int runs;
    private long firstRunAt;
    private long lastRun;

    EmptyWindows(NodeContext node) {
        this.node = node;
    }

    /** Returns the first window that is not to be published as an empty one, even if it has no input. */
    long firstToRun(Control control, long knownBelow) {
        long next = control.published() + 1;
        if (control.passes().count() > 0) {
            return next;
        }
        long due = DueWindows.windowOf(dueTotal(control));
        long wake = control.results().wake();
        if (wake >= due) {
            runs = 0;
        }
        long afterStride = runs == 0 ? 0 : Math.min(lastRun + stride(control), knownBelow - 1);
        return Math.max(next, Math.min(due, Math.max(wake, afterStride)));
    }

    /** Returns the first window whose pass may ask for one in the empty windows after it. A batch must not reach across those. */
    long firstThatMayAsk(Control control) {
        return DueWindows.dependsOnInput(dueTotal(control))
                ? 0
                : control.results().wake();
    }

    void noteRun(long window) {
        if (runs++ == 0) {
            firstRunAt = node.fibers().now();
        }
        lastRun = window;
    }

    void noteNoneWaiting() {
        runs = 0;
    }

    private long stride(Control control) {
        long byRuns = Math.ceilDiv(runs - RUNS_BEFORE_SKIPPING, RUNS_PER_DOUBLING);
        long byTime = control.watermark().clock() == ClockMode.WALL
                ? (node.fibers().now() - firstRunAt) / MILLIS_PER_DOUBLING
                : 0;
        return 1L << Math.clamp(Math.max(byRuns, byTime), 0, MOST_DOUBLINGS);
    }

    /** In a backfill, work that is due by the windows' time must show where it would if they had closed one by one. */
    boolean keepsPace(Control control) {
        return control.watermark().clock() == ClockMode.MANUAL && dueTotal(control) != 0;
    }

    /** Returns the first window that may be due, if the wall clock closes them. */
    long firstDueOnWallClock(Control control) {
        if (control.watermark().clock() != ClockMode.WALL) {
            return DueWindows.NEVER;
        }
        return DueWindows.dependsOnInput(dueTotal(control)) ? 0 : DueWindows.windowOf(dueTotal(control));
    }

    /** Returns the total of the job's {@link DueWindows}, which is 0 if it has no use for them. */
    private long dueTotal(Control control) {
        return node.catalog().job().declared(DueWindows.class).stream()
                .mapToLong(due -> control.results().latest(due.total()))
                .sum();
    }
}
