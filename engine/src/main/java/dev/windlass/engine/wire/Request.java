package dev.windlass.engine.wire;

/**
 * A message that is answered, in the same lane. Handling one twice must do no harm, because callers repeat it.
 *
 * @param <R> the record type of the answer
 */
@SuppressWarnings("UnusedTypeParameter") // It types Rpc's methods, and names the answer's codec.
public interface Request<R extends Record> extends Message {
    /** Tells whether a {@linkplain Rpc#transfer transfer} waits past its time-out, for as long as the node is still serving it. */
    default boolean outlastsTimeOut() {
        return false;
    }

    /** The answer to a request that has nothing to report. */
    record Done() {}

    /** Returns how long a call may take before its node is pinged. */
    default long doubtAfterMillis() {
        return 400;
    }
}
