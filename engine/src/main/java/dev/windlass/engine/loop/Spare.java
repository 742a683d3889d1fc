package dev.windlass.engine.loop;

/** The bytes by which each partition's state may grow, beyond what the accepted input needs. */
public record Spare(long memoryBytes, long diskBytes, long heapBytes) {
    public static final Spare UNLIMITED = new Spare(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
}
