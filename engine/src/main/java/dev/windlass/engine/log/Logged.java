package dev.windlass.engine.log;

/** A record, and where it is in its journal. */
public record Logged(Span span, byte[] bytes) {}
