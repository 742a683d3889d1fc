package dev.windlass.api;

import java.util.List;

/**
 * Reads one published window, and only that one, however many follow it. Any thread may call it. A call blocks until
 * every partition asked has answered, and throws an unchecked exception if one cannot.
 */
public interface PublishedWindow {
    long window();

    int partitions();

    /** Returns the fold of what the latest window with input, up to this one, {@linkplain Finish#publish published}. */
    long total(Aggregate total);

    /** Sends each row of the request to its partition, and returns the answer of each partition that got any. */
    List<Rows> ask(Query query, Rows request);

    /** Sends the whole request to every partition, and returns the answers in the order of the partitions. */
    List<Rows> askAll(Query query, Rows request);
}
