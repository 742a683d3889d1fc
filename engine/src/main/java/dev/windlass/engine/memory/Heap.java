package dev.windlass.engine.memory;

/** What the collector says of a node's heap. Any thread may use it. */
public interface Heap {
    long maxBytes();

    /** Returns what is in use, garbage included. */
    long usedBytes();

    /** Like {@link #usedBytes}, without the young objects, most of which are garbage. */
    long olderBytes();

    /** Frees all garbage, which stops every thread meanwhile. */
    void collect();
}
