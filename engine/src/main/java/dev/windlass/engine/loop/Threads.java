package dev.windlass.engine.loop;

/** The threads on which partitions take their turns. */
public interface Threads {
    int count();

    /** Runs from one to {@code copies} copies of a task at once, and returns or throws only when all have ended. */
    void run(int copies, Runnable task);
}
