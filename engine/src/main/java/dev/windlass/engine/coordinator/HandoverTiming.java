package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.health.Timeout;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Finds the moment for handovers whose new owners are ready. A new plan holds up windows, undoes the running pass, and
 * loses the background work that the job has in the heap. So handovers wait for each other, for a pause between
 * windows, and for that work to end. Each wait has a limit.
 */
final class HandoverTiming {
    /** After this long, handovers wait neither for each other nor for a lull. */
    private static final long PATIENCE_MILLIS = 25_000;

    /** After this long, they undo a running pass. */
    private static final long MAX_WAIT_FOR_PASS_MILLIS = 30_000;

    /** How long handovers for {@link Purpose#CAPACITY} wait for {@linkplain Finish#WORK_AT_STAKE much work}. */
    private static final long MAX_WAIT_FOR_STAKE_MILLIS = 120_000;

    /** How long those wait for {@linkplain Finish#WORK_UNDER_WAY little work}, and a relief for any while windows are far behind. */
    private static final long SHORT_WAIT_FOR_WORK_MILLIS = 3_000;

    /** How long other handovers wait for any work. */
    private static final long MAX_WAIT_FOR_WORK_MILLIS = 600_000;

    /** Windows that are this far behind leave the job's work so little time that it may never end. */
    private static final long FAR_BEHIND_MILLIS = 10_000;

    /** What the cluster is doing. */
    enum Moment {
        IN_A_PASS,
        BETWEEN_PASSES,
        /** No pass is running, and no window is waiting or about to close. */
        LULL
    }

    /** Why partitions are to move. */
    enum Purpose {
        /** A process has joined or is to leave, or memory is short. */
        CAPACITY,
        /** Nodes have been set aside. The windows that they make late may never leave a lull. */
        RELIEF,
        /** The spread is only to be evened out. */
        BALANCE
    }

    private final long windowMillis;
    private final Timeout someReady;
    private Purpose purpose = Purpose.CAPACITY;

    HandoverTiming(LongSupplier millis, long windowMillis) {
        this.windowMillis = windowMillis;
        this.someReady = new Timeout(millis);
    }

    void review(boolean isAnyReady, Purpose present) {
        someReady.runWhile(isAnyReady);
        purpose = present;
    }

    void reset() {
        someReady.stop();
    }

    /** Tells whether the handovers that are ready no longer wait for others. */
    boolean isDue(BooleanSupplier areAllReady) {
        return someReady.isRunning() && (someReady.hasReached(PATIENCE_MILLIS) || areAllReady.getAsBoolean());
    }

    boolean isTime(Control control, Moment moment, BooleanSupplier areAllReady) {
        return isDue(areAllReady) && suits(moment, control) && someReady.hasReached(waitForWorkMillis(control));
    }

    static boolean isWorkUnderWay(Control control) {
        return control.results().latest(Finish.WORK_UNDER_WAY) > 0;
    }

    private boolean suits(Moment moment, Control control) {
        return switch (moment) {
            case LULL -> true;
            case BETWEEN_PASSES ->
                someReady.hasReached(PATIENCE_MILLIS) || (purpose == Purpose.RELIEF && waitingWindows(control) > 0);
            case IN_A_PASS -> someReady.hasReached(MAX_WAIT_FOR_PASS_MILLIS);
        };
    }

    private long waitForWorkMillis(Control control) {
        boolean isAtStake = control.results().hasWorkAtStake();
        if (!isAtStake && !isWorkUnderWay(control)) {
            return 0;
        }
        // On the manual clock the work may be waiting for a window that nobody closes.
        return switch (control.watermark().clock() == ClockMode.MANUAL ? Purpose.CAPACITY : purpose) {
            case CAPACITY -> isAtStake ? MAX_WAIT_FOR_STAKE_MILLIS : SHORT_WAIT_FOR_WORK_MILLIS;
            case RELIEF ->
                waitingWindows(control) > Math.ceilDiv(FAR_BEHIND_MILLIS, windowMillis)
                        ? SHORT_WAIT_FOR_WORK_MILLIS
                        : MAX_WAIT_FOR_WORK_MILLIS;
            case BALANCE -> MAX_WAIT_FOR_WORK_MILLIS;
        };
    }

    private static long waitingWindows(Control control) {
        return control.watermark().firstOpen() - 1 - control.published();
    }
}
