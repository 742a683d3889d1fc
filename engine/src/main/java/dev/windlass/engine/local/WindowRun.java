package dev.windlass.engine.local;

/**
 * What one window cost.
 *
 * @param messages how many were sent, after combining at the sender
 * @param workByPartition how many input records and messages each partition read
 */
public record WindowRun(int supersteps, long messages, long[] workByPartition) {}
