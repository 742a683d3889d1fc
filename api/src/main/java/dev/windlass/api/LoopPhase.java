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

    Sets sets(SetsSpec spec);

    /** Returns a table as the previous window left it, whatever passes this one has had. */
    TableView tableBefore(TableSpec spec);

    /** Returns an archive as the previous window left it. */
    ArchiveView archiveBefore(ArchiveSpec spec);

    /**
     * Returns the table of that name that is empty at the start of each window. It carries to later
     * {@linkplain LoopContext#pass passes} what they need to know of earlier ones, outside the heap and through failures.
     * Queries cannot read it.
     */
    Table windowTable(String name, int width);

    /**
     * Returns this partition's one object of a type, which lasts from window to window but may be lost between any two
     * calls. It is always lost when changes are rolled back, so it may hold anything that follows from carried state.
     */
    <T> T memo(Class<T> type, Supplier<T> create);

    /**
     * Like {@link #memo}, but the object is never lost between one pass over a window and the next. It is in one node's heap
     * only, so after a failure a window that has used it starts again from its first pass. A {@link #windowTable} has no such
     * cost.
     */
    <T> T cache(Class<T> type, Supplier<T> create);

    /** Returns the fold of all that was contributed in the previous superstep. */
    long aggregated(Aggregate aggregate);

    /** Contributes to a total that is published with this window, and with the empty windows that follow it. */
    void publish(Aggregate total, long value);
}
