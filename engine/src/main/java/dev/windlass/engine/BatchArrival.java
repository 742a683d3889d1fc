package dev.windlass.engine;

/** A client's batch from its first byte until its request ends. Until it is submitted, it may be for any window. */
@FunctionalInterface
public interface BatchArrival extends AutoCloseable {
    /** Does what {@link Engine#submit} does, once. */
    Verdict submit(Submission submission);

    /** Does not block. */
    @Override
    default void close() {}
}
