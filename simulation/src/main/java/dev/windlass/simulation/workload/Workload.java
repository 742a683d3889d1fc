package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A job, its input, and its results as <em>facts</em>: lines of text, in any order, that a failure can quote. */
public interface Workload {
    /** Starts a fact of the model that a read may leave out. */
    String OPTIONAL = "perhaps: ";

    JobPlan plan();

    /** Adds one random record of the job's source. */
    void addRecord(Rows batch, long time, RandomGenerator random);

    /** Returns makers of ordered batches, one for each client that sends such. Only the order among one client's may matter. */
    default List<Function<RandomGenerator, Rows>> orderedSenders() {
        return List.of();
    }

    /** Returns which records an ordered batch must not come before, if it is one that covers any. */
    default Optional<CoveringInput.Cover> coverOf(Rows ordered) {
        return Optional.empty();
    }

    /** Reads all of a window's results, in several calls. */
    List<String> read(PublishedWindow window);

    Model newModel();

    /** Works out the results on one thread, with plain collections. */
    interface Model {
        /** Applies the input of the next window that has any. */
        void apply(long window, Rows records);

        /** Moves on to a window, which may have had no input, once all input up to it has been applied. */
        default void reach(long window) {}

        List<String> facts();
    }
}
