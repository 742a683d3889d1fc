package dev.windlass.api;

/** Declares {@link Sets}. A job may gain them after it has stored data, as it may an {@linkplain ArchiveSpec archive}. */
public record SetsSpec(String name) implements Declaration {}
