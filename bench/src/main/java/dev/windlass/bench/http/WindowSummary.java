package dev.windlass.bench.http;

/** What the cluster says about a published window. */
public record WindowSummary(
        long window, long startMs, long endMs, long links, long accounts, long components, int supersteps) {}
