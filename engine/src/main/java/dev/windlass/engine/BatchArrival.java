package dev.windlass.engine;

import dev.windlass.api.Rows;
import java.util.concurrent.CompletableFuture;

/** A client's batch from its first byte until its request ends. Until it is submitted, it may be for any window. */
@FunctionalInterface
public interface BatchArrival extends AutoCloseable {
    /**
     * Notes that the batch names a writer. The writer does not lapse while the batch arrives, and the batch may use the
     * room in the budget that is kept for the window of the writer's mark.
     */
    default void noteWriter(String writer) {}

    /**
     * Notes all the batch's records, in case its submission leaves some out. Their times tell whether the sender is
     * working through a backlog.
     */
    default void noteRead(Rows records) {}

    /** Returns the partitions that this node owns, as far as it knows. A batch for one of them needs no forwarding. It does not block. */
    default int[] ownPartitions() {
        return new int[0];
    }

    /** Submits the batch as {@link Engine#submit} does. It may be called only once. */
    Verdict submit(Submission submission);

    /** Like {@link #submit}, for a thread that must not block. Actions that depend on the future must not block either. */
    default CompletableFuture<Verdict> begin(Submission submission) {
        return CompletableFuture.completedFuture(submission).thenApply(this::submit);
    }

    /** Throws a refusal of a batch that has been {@linkplain #noteRead read}, and has its windows wait for the retry at another node. */
    default void turnAway(EngineException refusal) {
        throw refusal;
    }

    /** Ends the request. It does not block. */
    @Override
    default void close() {}
}
