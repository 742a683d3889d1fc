package dev.windlass.examples;

/** A directed edge. */
public record Edge(long src, long dst) {}
