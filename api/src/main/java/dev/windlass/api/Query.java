package dev.windlass.api;

/**
 * A question that one partition answers from its state in one published window.
 *
 * @param routing how {@link PublishedWindow#ask} picks the partition for each row of a request
 */
public record Query(String name, Routing routing, Handler handler) implements Declaration {
    /**
     * May run beside a step of a later window, and beside other queries. The partition's next pass waits for it, so it answers in
     * pages of at most a few megabytes.
     */
    @FunctionalInterface
    public interface Handler {
        /** Answers the rows of a request that were routed to this partition. The request must not be changed. */
        Rows answer(Rows request, PartitionView state);
    }

    /**
     * Reads a few rows of tables, and no archive or sets, and never waits. When it is {@linkplain PublishedWindow#follow followed} it runs
     * on the network's own threads, which saves most of a step's cost. A slow one would make its node seem dead. Its answer
     * must depend only on the request and the state, since nodes remember where the rows end that they often see.
     */
    @FunctionalInterface
    public interface BriefHandler extends Handler {}

    /**
     * A {@link BriefHandler} that gets many {@linkplain PublishedWindow#follow followed} rows in one call. It answers each with one
     * row of the same width, in the same order.
     */
    @FunctionalInterface
    public interface BatchHandler extends BriefHandler {}

    /** Returns this query with another handler, usually one that wraps the present one. It stays a brief or batch query if it was one. */
    public Query answeredBy(Handler wrapper) {
        return new Query(
                name,
                routing,
                switch (handler) {
                    case BatchHandler _ -> (BatchHandler) wrapper::answer;
                    case BriefHandler _ -> (BriefHandler) wrapper::answer;
                    default -> wrapper;
                });
    }
}
