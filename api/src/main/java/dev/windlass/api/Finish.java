package dev.windlass.api;

/** One partition's last turn in a loop. Only {@linkplain Channel#trailing trailing} messages are left, and none can be sent. */
public interface Finish extends LoopPhase {
    /** The aggregate through which {@link #wakeAt} reports its window. */
    Aggregate WAKE = Aggregate.min("wake-window");

    /**
     * While a job publishes a value above 0 here, its {@linkplain #memo memos} hold much work that a move would lose, so partitions
     * move only if they must.
     */
    Aggregate WORK_AT_STAKE = Aggregate.sum("work-at-stake");

    /**
     * A job publishes a value above 0 here while its memos hold any work that a move would lose. A move that can wait then
     * {@linkplain Headroom#awaitsHandover says so}, and comes after the first pass that leaves none.
     */
    Aggregate WORK_UNDER_WAY = Aggregate.sum("under-way");

    /**
     * A job publishes a value above 0 here while somebody is waiting for large background work, such as a removal. Its {@link
     * Headroom} then offers spare supersteps even if they make short windows late by about 2 s, and for a third of each window's
     * length, up to 1.5 s, however late windows are. Each of those supersteps stands for 10 ms.
     */
    Aggregate URGENT_WORK = Aggregate.sum("urgent-work");

    /**
     * Publish here the bytes of memory that a partition may still need for work that frees room, such as expiry. The cluster refuses
     * input that would use them, and they stay in the job's {@link Headroom} however full it gets. The value holds until the next pass, and the largest of
     * all partitions is reserved for each.
     */
    Aggregate RESERVED_MEMORY = Aggregate.max("reserved-memory");

    /** Like {@link #RESERVED_MEMORY}, for bytes of disk. They are reserved for each copy of the partition, and offered as far as they are free. */
    Aggregate RESERVED_DISK = Aggregate.max("reserved-disk");

    /**
     * Publish here the first window from which the passing of windows frees memory, as by expiry. A full cluster then lets a writer
     * that keeps it from those windows go beyond the limit. The value holds until the next pass.
     */
    Aggregate FREES_MEMORY_FROM = Aggregate.min("frees-memory-from");

    /** The aggregate through which {@link #awaitClose} works. A job that calls that method must declare it. */
    Aggregate AWAITING_CLOSE = Aggregate.sum("awaiting-close");

    /** The aggregate through which {@link #passBeforeInput} works. A job that calls that method must declare it. */
    Aggregate BEFORE_INPUT = Aggregate.min("before-input-window");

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

    /**
     * Asks that the next pass over {@code window} or a later one {@linkplain Superstep#isBeforeInput gets no input}. That is for a change
     * which must come before a window's input, and is too large for one pass. The job must be incremental, and declare {@link #WAKE} and
     * {@link #BEFORE_INPUT}.
     *
     * <p>A cluster that is behind may run a few windows as usual first. But a pass before input that names its own window is sure to be
     * followed by another, and the window is not published in between. A window has at most {@link LoopContext#MAX_PASSES_BEFORE_INPUT} of them.
     */
    default void passBeforeInput(long window) {
        publish(BEFORE_INPUT, window);
        wakeAt(window);
    }
}
