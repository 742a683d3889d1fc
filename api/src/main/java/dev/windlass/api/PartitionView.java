package dev.windlass.api;

/** One partition's carried state as one window left it. It is valid until the query's handler returns. */
public interface PartitionView {
    int partition();

    int partitions();

    TableView table(TableSpec spec);

    ArchiveView archive(ArchiveSpec spec);

    /** Returns a table as this window found it. Slots from its size on are new in this window. */
    TableView tableBefore(TableSpec spec);

    /** Returns an archive as this window found it. */
    ArchiveView archiveBefore(ArchiveSpec spec);

    /** Returns the slots of the older rows that this window wrote to, each once, always in the same order. */
    int[] changedSlots(TableSpec spec);
}
