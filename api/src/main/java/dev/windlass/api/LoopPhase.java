package dev.windlass.api;

import java.util.List;
import java.util.function.Supplier;

/** What a {@link Loop} can use both in a superstep and at the finish. It is valid until that call returns. */
public interface LoopPhase {
    /** Returns the batches that {@link Loop#prepare} was given, in the same order. They must not be changed. */
    List<Rows> input();

    /**
     * Returns the messages that the previous superstep sent to this partition, in batches that must not be changed. They
     * can be read more than once, in the same order. Any that this call does not keep are gone.
     */
    Iterable<Rows> inbox(Channel channel);

    Table table(TableSpec spec);

    Archive archive(ArchiveSpec spec);

    /**
     * Returns this partition's one object of a type, which lasts from window to window but may be lost at any time. It
     * is always lost when a window is rolled back, so it may hold anything that follows from carried state. It is
     * never lost between one pass over a window and the next.
     */
    <T> T cache(Class<T> type, Supplier<T> create);

    /** Returns the fold of all that was contributed in the previous superstep. */
    long aggregated(Aggregate aggregate);
}
