package dev.windlass.api;

/** One partition's carried state as one window left it. It is valid until the query's handler returns. */
public interface PartitionView {
    int partition();

    int partitions();

    TableView table(TableSpec spec);

    ArchiveView archive(ArchiveSpec spec);

    SetsView sets(SetsSpec spec);

    /**
     * Like {@link #sets}, but each value's last time is {@linkplain SetsView#isKnown exact} as of this window. That is slower. A
     * read fails if later windows have added the value again and this window's input is no longer kept.
     */
    SetsView setsWithLastTimes(SetsSpec spec);

    /**
     * Returns the state as an earlier window left it, or this one, so that one query can answer for many windows. The query fails if that window is no
     * longer kept.
     */
    PartitionView asOf(long window);

    /** Returns a table as this window found it. Slots from its size on are new in this window. */
    TableView tableBefore(TableSpec spec);

    /** Returns an archive as this window found it. */
    ArchiveView archiveBefore(ArchiveSpec spec);

    /** Returns how many older rows this window wrote to. */
    int changedCount(TableSpec spec);

    /** Returns the slots of some of those rows. They are numbered from 0, each once, always in the same order. */
    int[] changedSlots(TableSpec spec, int from, int to);

    /** Returns the slots of all of them, which for a large window takes much of the heap. */
    default int[] changedSlots(TableSpec spec) {
        return changedSlots(spec, 0, changedCount(spec));
    }

    /**
     * Tells a query that goes through a table in order to answer with what it has, and to go on from this slot in another call. Old values
     * can be slow to find, and the partition's next pass waits for the query. It is false until something has been read.
     */
    default boolean shouldEndPageBefore(int slot) {
        return false;
    }
}
