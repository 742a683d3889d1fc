package dev.windlass.api;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one published window, and only that one, however many follow it. Any thread may call it. A call blocks until
 * every partition asked has answered, and throws an unchecked exception if one cannot.
 */
public interface PublishedWindow {
    /** The address that ends {@link #follow}: the row goes to no further partition. */
    long END = -1;

    long window();

    int partitions();

    /** Returns the fold of what the latest window with input, up to this one, {@linkplain Finish#publish published}. */
    long total(Aggregate total);

    /**
     * Counts heap that the reader is about to hold for its call, beyond the answers that it is reading.
     *
     * @throws RuntimeException if the node cannot spare that now
     */
    default void hold(long bytes) {}

    /** Returns about how much a reader should {@link #hold} if it can trade heap for time. */
    default long spareBytes() {
        return 64 << 20;
    }

    /** Counts some of what is {@linkplain #hold held} as free for the call's next step. */
    default void release(long bytes) {}

    /** Sends each row of the request to its partition, and returns the answer of each partition that got any. */
    List<Rows> ask(Query query, Rows request);

    /** Sends the whole request to every partition, and returns the answers in the order of the partitions. */
    List<Rows> askAll(Query query, Rows request);

    /**
     * Follows a chain of addresses from partition to partition, sharing messages with other reads. The query must be routed by
     * address, and answer one small row with another. That row is the next request, until its field 0 is {@link #END}, and it is
     * returned.
     */
    default Rows follow(Query query, Rows start) {
        Rows row = start;
        while (row.get(0, 0) != END) {
            row = ask(query, row).getFirst();
        }
        return row;
    }

    /**
     * Like {@link #follow}, but in a cluster it returns at once. The future may complete on a network thread, so code that depends
     * on it must not block.
     */
    default CompletableFuture<Rows> followAsync(Query query, Rows start) {
        return CompletableFuture.completedFuture(follow(query, start));
    }

    /** Like {@link #followAsync}, for 1 to 1,024 start rows, which share their messages. Returns the final rows in the same order. */
    default CompletableFuture<List<Rows>> followEach(Query query, List<Rows> starts) {
        return CompletableFuture.completedFuture(
                starts.stream().map(start -> follow(query, start)).toList());
    }

    /**
     * Like {@link #followEach}, for a batch of 1 to 16,384 starting rows. With a {@link Query.BatchHandler} it creates no object for
     * each row. If no node answers for some rows, the others still end. The batch must not be changed afterwards.
     */
    default CompletableFuture<Ends> followAll(Query query, Rows starts) {
        Rows[] ends = new Rows[starts.size()];
        Arrays.setAll(ends, row -> follow(query, starts.copyOf(row)));
        return CompletableFuture.completedFuture(new Ends(ends, new int[ends.length], null));
    }
}
