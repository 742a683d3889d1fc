package dev.windlass.engine.budget;

/** What a cluster can run short of. */
public enum Resource {
    MEMORY,
    DISK,
    /** The numbers by which one partition addresses the rows of a table or an archive. */
    ROWS,
    /** The voters' heap, which has a record for every ledger and for every kept window with input. */
    METADATA
}
