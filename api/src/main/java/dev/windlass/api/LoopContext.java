package dev.windlass.api;

/**
 * Tells a {@link Loop} where it runs, and holds its <em>loop state</em>: rows that are private to one partition, loop
 * and window. The engine saves loop state when it cuts a long loop, and frees it after the finish.
 */
public interface LoopContext {
    /** A window has no more passes than this. */
    int MAX_PASSES = 1_024;

    /** The most passes {@linkplain Finish#passBeforeInput without input} that a job can have at the start of one window. */
    int MAX_PASSES_BEFORE_INPUT = MAX_PASSES / 4;

    /** The partition that gets all input whose order matters, in that order, over all passes and windows. */
    int ORDERED_PARTITION = 0;

    long window();

    /** Returns the length of a window. Window W starts at W times this length. */
    long windowMillis();

    /** Counts the passes of an {@linkplain Stream.Windowed#iterateIncrementally incremental} loop in its window, from 0. */
    int pass();

    int partition();

    int partitions();

    /** Returns the loop state of that name, which is empty at first. */
    Rows rows(String name, int width);

    /** Returns the keyed loop state of that name, which is empty at first. */
    KeyedRows keyedRows(String name, int width);
}
