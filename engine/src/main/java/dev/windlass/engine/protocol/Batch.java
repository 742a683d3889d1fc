package dev.windlass.engine.protocol;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Retry;

/**
 * Windows that have input, to be run in order and synced together. Of the last one, an incremental job takes as much as
 * a pass can hold.
 *
 * @param number counts the batches of an epoch, from 1
 * @param pass how many passes the first window has had
 * @param early whether this is a pass over one window that is still open
 * @param spareMemoryBytes with {@code spareDiskBytes}, by how much each partition may grow beyond what the
 *     accepted input needs
 * @param reservedMemoryBytes how much of that memory is the job's reserve
 * @param lastDue the latest window that the wall clock has closed, or 0 on the manual clock
 * @param spareTime the time for the job's own work in the first window and in the last. The others have none,
 *     unless it is overtime.
 * @param halvings how often to halve the size of a pass, since larger ones have lately outgrown a heap
 * @param spareHalvings how often to halve the heap for the job's own work, for the same reason
 * @param retry whether the job has failed in an earlier attempt at the first window
 * @param beforeInput whether this is a pass over one window that takes no input, as the job has asked
 * @param taking when the pass takes its input, if it is not one before input
 * @param awaitsHandover whether partitions will move once the job has no work under way
 * @param barrierMillis what a superstep without work has lately taken
 */
public record Batch(
        long number,
        long[] windows,
        int pass,
        boolean early,
        long spareMemoryBytes,
        long reservedMemoryBytes,
        long spareDiskBytes,
        long lastDue,
        SpareTime spareTime,
        int halvings,
        int spareHalvings,
        Retry retry,
        boolean beforeInput,
        Taking taking,
        boolean awaitsHandover,
        int barrierMillis) {
    /** When a pass takes its input. */
    public enum Taking {
        AT_ONCE,
        /** The pass is early, and with input it could not end before its window's close. */
        NEVER,
        /** The window is being closed, and each owner first waits until it has heard that and has logged all input. */
        ONCE_SEALED
    }

    /**
     * The most passes that a window may have while it is open. The remaining eighth of the limit is kept for the input that is
     * waiting when it closes.
     */
    public static final int MAX_EARLY_PASSES = LoopContext.MAX_PASSES - LoopContext.MAX_PASSES / 8;

    /**
     * Tells whether the control record holds this batch's results. They are all stored in one write, so checking the
     * first window is enough.
     */
    public boolean isRecordedIn(Progress progress) {
        return progress.published() >= windows[0]
                || (progress.published() + 1 == windows[0] && progress.passes() > pass);
    }

    public long lastWindow() {
        return windows[windows.length - 1];
    }
}
