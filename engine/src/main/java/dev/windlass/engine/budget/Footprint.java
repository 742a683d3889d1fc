package dev.windlass.engine.budget;

/**
 * What a partition's state takes on the node that has it loaded.
 *
 * @param spilledBytes its old values and archives, which are on the disk
 */
public record Footprint(int partition, long pageBytes, long spilledBytes) {}
