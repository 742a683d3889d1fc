package dev.windlass.engine.loop;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The threads that run the partitions' work. */
public interface Threads {
    int count();

    /** Takes in how many rows of a superstep's messages have been on this node, as a measure of its work. */
    default void noteMailed(long rows) {}

    /** Runs from one to {@code copies} copies of a task at once, and returns or throws only when all have ended. */
    void run(int copies, Runnable task);

    /**
     * Like {@link #run}, for work on about so many rows. The task asks between partitions whether to go on. If it is
     * told to stop, it is run again for the rest.
     */
    default void share(int copies, long rows, Consumer<BooleanSupplier> task) {
        run(copies, () -> task.accept(() -> true));
    }
}
