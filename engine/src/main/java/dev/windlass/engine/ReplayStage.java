package dev.windlass.engine;

/** How far a restored cluster has come with its <em>replay</em>, in which senders send again the input that came after the backup. */
public enum ReplayStage {
    /** No replay is under way: the cluster was not restored, or has since switched to the wall clock. */
    NONE,
    /** No window closes until an admin has confirmed that all senders have registered. */
    AWAITING_SENDERS,
    /** A window closes once all named writers have said, by their marks, that they have sent its links. */
    FOLLOWING_MARKS
}
