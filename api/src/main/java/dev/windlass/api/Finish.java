package dev.windlass.api;

/** One partition's last turn in a loop. Only {@linkplain Channel#trailing trailing} messages are left, and none can be sent. */
public interface Finish extends LoopPhase {
    /** The total behind {@link #wakeAt}. */
    Aggregate WAKE = Aggregate.min("wake-window");

    /** While a job publishes this above 0, it has much work in its {@linkplain #memo memos}, and partitions move only if they must. */
    Aggregate WORK_AT_STAKE = Aggregate.sum("work-at-stake");

    /** The total behind {@link #awaitClose}. */
    Aggregate AWAITING_CLOSE = Aggregate.sum("awaiting-close");

    /** Passes rows to the stream that follows the loop. They must not be changed afterwards. */
    void emit(Rows rows);

    /**
     * Asks for a pass even if no input comes, for work that takes many. It holds until the next pass, through failures and restores,
     * and the earliest of all partitions counts. The job must be {@linkplain Stream.Windowed#iterateIncrementally incremental}, and
     * declare {@link #WAKE}.
     *
     * <p>From {@code window} on, the open window gets passes whenever the cluster has nothing else to run, and one that has closed
     * without any gets one. A cluster that is behind may skip empty windows on its way to the last that has closed, unless they are {@linkplain DueWindows due}.
     */
    default void wakeAt(long window) {
        publish(WAKE, window);
    }

    /**
     * Keeps the window from being published before a further pass, which comes once it has closed even if no input is left. That is for work
     * which needs {@linkplain Superstep#hasLastInput all input}. The job must be incremental, and declare {@link #AWAITING_CLOSE}. The last of
     * {@link LoopContext#MAX_PASSES} has to finish that work.
     */
    default void awaitClose() {
        publish(AWAITING_CLOSE, 1);
    }
}
