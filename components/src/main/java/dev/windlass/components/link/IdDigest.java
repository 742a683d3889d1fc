package dev.windlass.components.link;

/** What a cluster keeps of a retracted id: its 64-bit key and, for a text, a second hash. For an integer that is 0. */
public record IdDigest(long key, long secondHash) {}
