package dev.windlass.engine.coordinator;

import dev.windlass.api.DueWindows;
import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.protocol.NodeContext;

/**
 * Says which closed windows without input get a pass. One that the job has named as {@linkplain DueWindows due} always
 * does. While the job has {@linkplain Finish#wakeAt other work}, every window does at first, and then ever fewer, since
 * work that waits for room must not make a gap of years run window by window.
 */
final class EmptyWindows {
    private static final int RUNS_BEFORE_SKIPPING = 64;
    private static final int RUNS_PER_DOUBLING = 16;

    /**
     * On the wall clock, the step between the empty windows that run also doubles after this long, since later windows
     * are waiting.
     */
    private static final int MILLIS_PER_DOUBLING = 1_000;

    private static final int MOST_DOUBLINGS = 61;

    private final NodeContext node;

    // How many empty windows have been run since the job last had no work of its own, or no window waited.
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

    /**
     * Returns the first window in which the job may ask to run in the empty windows after it. A batch must not skip
     * those.
     */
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

    /**
     * Tells whether the job has work that is due at given times, on the manual clock. Such work must then show in the
     * same windows as if they had closed one by one.
     */
    boolean keepsPace(Control control) {
        return control.watermark().clock() == ClockMode.MANUAL && dueTotal(control) != 0;
    }

    /**
     * Returns the first window in which the job's {@linkplain DueWindows timed work} may be due. On the manual clock it
     * returns none.
     */
    long firstDueOnWallClock(Control control) {
        return control.watermark().clock() == ClockMode.WALL ? firstDue(control) : DueWindows.NEVER;
    }

    /** Returns the first window in which the job may have any work of its own. */
    long firstWithWork(Control control) {
        return Math.min(control.results().wake(), firstDue(control));
    }

    private long firstDue(Control control) {
        return DueWindows.dependsOnInput(dueTotal(control)) ? 0 : DueWindows.windowOf(dueTotal(control));
    }

    /** Returns the latest value of the aggregate by which the job names its {@link DueWindows}, or 0 if it has none. */
    private long dueTotal(Control control) {
        return node.catalog().job().declared(DueWindows.class).stream()
                .mapToLong(due -> control.results().latest(due.total()))
                .sum();
    }
}
