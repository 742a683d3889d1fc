package dev.windlass.engine.read;

import dev.windlass.api.Rows;

/** One partition's share of a request. */
public record PartitionRows(int partition, Rows rows) {}
