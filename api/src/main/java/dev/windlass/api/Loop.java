package dev.windlass.api;

/**
 * One partition's part in one window's lockstep loop.
 *
 * <p><b>Order.</b> The engine calls {@link #prepare} for each batch of input, then {@link #entry}, then {@link #step}
 * once for each further superstep, then {@link #finish}. Every partition gets every call, whether or not it has input
 * or messages. No partition starts a superstep before all have ended the previous one. The loop ends after a superstep
 * in which nobody votes to continue or sends a message, other than a {@linkplain Channel#trailing trailing} one.
 * A window without any input runs no loop, unless the job has {@linkplain Finish#wakeAt asked} for one.
 *
 * <p><b>Threads.</b> Calls on one instance never overlap, and each sees what the earlier ones did. They must not block.
 * Instances for other partitions and windows run at the same time.
 *
 * <p><b>Retries.</b> After a failure the engine drops the changes of the running pass, or of the whole window, and starts
 * again with a new instance.
 * If it had saved the loop between two supersteps, the new instance gets the saved {@linkplain LoopContext loop state}
 * and its first call is {@code step} or {@code finish}. So whatever a later call needs must be in loop state, in
 * carried state or in a message: an instance's own fields do not survive.
 *
 * <p><b>Determinism.</b> Not required: exactly one run of each superstep counts. Messages arrive in any order.
 */
public interface Loop {
    /**
     * Looks at a batch of this partition's input, possibly while the window is still open and earlier windows are still
     * running. Work done here does not delay the result. The batch must not be changed.
     */
    default void prepare(Rows batch) {}

    /** Runs superstep 0, once the window has closed and, unless its {@link StateUse} allows more, the previous one has finished. */
    void entry(Superstep step);

    /** Runs one later superstep. */
    void step(Superstep step);

    /** Runs once the loop has ended. */
    default void finish(Finish finish) {}

    /**
     * Stands in for the first pass over a {@link LaterWindow}, and must store and publish what that would. Both arguments are that
     * window's, and it has no messages. It follows {@link #finish} on the same instance.
     */
    default void finishLater(LoopContext later, Finish finish) {
        throw new UnsupportedOperationException("A loop that calls shareWith must implement finishLater");
    }

    /** Creates the loop for each partition and window. */
    @FunctionalInterface
    interface Factory {
        Loop create(LoopContext context);
    }
}
