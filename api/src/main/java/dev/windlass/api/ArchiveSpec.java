package dev.windlass.api;

/** Declares an {@link Archive}, whose rows have {@code width} fields. */
public record ArchiveSpec(String name, int width) implements Declaration {}
