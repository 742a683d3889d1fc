package dev.windlass.api;

/**
 * One partition's share of carried state that is only appended to and seldom read. It is as durable as a {@link Table},
 * but lives on disk and not in memory.
 */
public interface Archive extends ArchiveView {
    /** Appends copies of rows. The first gets the number that {@link #size()} returned before the call. */
    void append(Rows rows);

    /**
     * Drops all rows, so that the next gets number 0. Earlier windows keep theirs, whose room is freed when those expire. The archive
     * {@linkplain LoopPhase#archiveBefore before} this window is empty from now on.
     */
    void clear();
}
