package dev.windlass.engine;

/**
 * What the cluster tells a named writer.
 *
 * @param mark the highest mark that the cluster has heard from the writer
 * @param registered whether this call has registered the writer
 * @param promisedFromWindow the first open window when the writer was registered. If that changes, the writer had lapsed in between.
 * @param replay the stage of a restored cluster's replay for this writer. It lasts beyond the switch to the wall clock, until the
 *     writer has caught up.
 */
public record WriterState(
        String name,
        long mark,
        long firstOpenWindow,
        boolean registered,
        long promisedFromWindow,
        long clusterTime,
        ReplayStage replay) {}
