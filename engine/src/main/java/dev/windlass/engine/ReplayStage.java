package dev.windlass.engine;

/** How far a restored cluster has come with the input that its backup lacks. */
public enum ReplayStage {
    /** The cluster was not restored, or has gone live. */
    NONE,
    /** No window closes until an admin has said that all senders are there. */
    AWAITING_SENDERS,
    /** Windows close as the writers' marks pass them. */
    FOLLOWING_MARKS
}
