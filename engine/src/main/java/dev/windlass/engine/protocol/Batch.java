package dev.windlass.engine.protocol;

/**
 * Closed windows that have input, to be run in order and committed together.
 *
 * @param after the last window published before them, which also identifies the batch within its epoch
 */
public record Batch(long after, long[] windows) {
    public static final int MAX_WINDOWS = 256;
}
