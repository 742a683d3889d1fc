package dev.windlass.engine.loop;

/**
 * Where a window's run stands between two supersteps. It is the same on every node.
 *
 * @param stage which of the job's loops is running
 * @param superstep the next superstep of that loop
 * @param barriers how many supersteps have ended, over all loops
 * @param aggregated what the last superstep contributed
 */
public record Position(int stage, int superstep, int barriers, long[] aggregated) {}
