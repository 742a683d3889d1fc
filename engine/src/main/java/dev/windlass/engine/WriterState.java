package dev.windlass.engine;

/**
 * What the cluster tells a named writer.
 *
 * @param mark the highest that it has heard from the writer
 * @param registered whether this call has registered it
 * @param promisedFromWindow the first open window when it was registered, so a later one shows that it had lapsed
 * @param replay the replay as it concerns this writer, which lasts beyond the switch to the wall clock until the writer has caught up
 */
public record WriterState(
        String name,
        long mark,
        long firstOpenWindow,
        boolean registered,
        long promisedFromWindow,
        long clusterTime,
        ReplayStage replay) {}
