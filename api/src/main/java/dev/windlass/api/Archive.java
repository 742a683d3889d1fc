package dev.windlass.api;

/**
 * One partition's share of carried state that is only appended to and seldom read. It is as durable as a {@link Table},
 * but lives on disk and not in memory.
 */
public interface Archive extends ArchiveView {
    /** Appends copies of rows. The first gets the number that {@link #size()} returned before the call. */
    void append(Rows rows);
}
