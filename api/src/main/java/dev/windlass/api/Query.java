package dev.windlass.api;

/**
 * A question that one partition answers from its state in one published window.
 *
 * @param routing how {@link PublishedWindow#ask} picks the partition for each row of a request
 */
public record Query(String name, Routing routing, Handler handler) implements Declaration {
    /** Holds up the partition while it runs, so it answers in pages of at most a few megabytes. */
    @FunctionalInterface
    public interface Handler {
        /** Answers the rows of a request that were routed to this partition. The request must not be changed. */
        Rows answer(Rows request, PartitionView state);
    }
}
