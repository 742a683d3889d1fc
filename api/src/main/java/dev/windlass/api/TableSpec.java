package dev.windlass.api;

/** Declares a {@link Table}, whose rows have {@code width} fields, the key's among them. */
public record TableSpec(String name, int width) implements Declaration {}
