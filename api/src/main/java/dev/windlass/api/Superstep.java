package dev.windlass.api;

/** One partition's turn in one superstep. */
public interface Superstep extends LoopPhase {
    /** Returns 0 for the entry, and counts up from there. */
    int number();

    /** Tells whether the limit on supersteps will fail the window if the loop does not end with this one. */
    boolean isLastAllowed();

    Headroom headroom();

    /** Tells whether any channel has brought this partition a message. In a small window most get none. */
    boolean hasMessages();

    Outbox outbox(Channel channel);

    /** Contributes to a value that every partition can read in the next superstep, or at the finish. */
    void contribute(Aggregate aggregate, long value);

    /** Asks for another superstep even if this one sends no message. */
    void voteToContinue();
}
