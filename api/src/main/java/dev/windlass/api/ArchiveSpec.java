package dev.windlass.api;

/**
 * Declares an {@link Archive}, whose rows have {@code width} fields. A job may gain one after it has stored data or been
 * backed up. The archive then starts empty, and the cluster refuses the job without it from then on.
 */
public record ArchiveSpec(String name, int width) implements Declaration {}
