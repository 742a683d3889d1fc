package dev.windlass.engine.budget;

/** What a cluster can run short of. */
public enum Resource {
    MEMORY,
    DISK
}
