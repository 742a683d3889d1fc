package dev.windlass.api;

import java.util.List;

/** One partition's turn in one superstep. */
public interface Superstep extends LoopPhase {
    /** Returns 0 for the entry, and counts up from there. */
    int number();

    /** Tells whether the limit on supersteps will fail the window if the loop does not end with this one. */
    boolean isLastAllowed();

    Headroom headroom();

    /**
     * Tells whether the window has closed, and this pass has all of this partition's remaining input for it. A loop that was
     * restored after a failure may get false even then. See {@link Finish#awaitClose}.
     */
    boolean hasLastInput();

    /** Tells whether the job has {@linkplain Finish#passBeforeInput asked} that this pass gets no input. It is the same in all partitions. */
    boolean isBeforeInput();

    /** Tells whether the window belongs to the replay after a restore. It is the same in all partitions. */
    boolean isReplayed();

    /** Writes a line to the log of the partition's node. A superstep that is run again writes it again. */
    void log(String line);

    /** Returns the node's clock, for durations in the log. It has no fixed zero, and no result may depend on it. */
    long clockMillis();

    /** Tells whether any channel has brought this partition a message. In a small window most get none. */
    boolean hasMessages();

    Outbox outbox(Channel channel);

    /** Contributes to a value that every partition can read in the next superstep, or at the finish. */
    void contribute(Aggregate aggregate, long value);

    /** Asks for another superstep even if this one sends no message. */
    void voteToContinue();

    /** Returns the next windows that may share this loop, which are the same in all partitions. A restored loop has none. */
    List<LaterWindow> laterWindows();

    /**
     * Declares that the loop can also finish so many of the {@link #laterWindows}, should it end with this superstep. The lowest
     * number of all partitions counts.
     */
    default void shareWith(int windows) {
        contribute(LaterWindow.SHARING, windows);
    }
}
