package dev.windlass.api;

/**
 * One partition's share of carried state that is only appended to and seldom read. It is as durable as a {@link Table},
 * but lives on disk and not in memory.
 */
public interface Archive extends ArchiveView {
    /** Appends copies of rows. The first gets the number that {@link #size()} returned before the call. */
    void append(Rows rows);

    /**
     * Like {@link #append}, for rows that a later pass may {@link #gather}. Until the next window they also stay in memory, outside the heap,
     * as far as the node has room. Those copies are not logged, and losing them costs only time.
     */
    void appendCached(Rows rows);

    /** Returns a copy of each row that is named, in the same order. Rows that are not cached are read fastest in ascending order. */
    Rows gather(int[] rows);
}
