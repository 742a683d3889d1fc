package dev.windlass.engine;

/** A call had no answer. The message names the cause in words that can be shown to a client. */
public final class EngineException extends RuntimeException {
    /** What the caller can do about it. */
    public enum Reason {
        /** No answer now, and a write may or may not have happened. Ask again, on any node. */
        UNAVAILABLE,
        /** Too much work is waiting. Ask again later, on any node. */
        OVERLOADED,
        /** The idempotency key was used for another request. */
        KEY_REUSED,
        /** The call needs the manual clock. */
        WRONG_CLOCK,
        NOT_PUBLISHED,
        NO_LONGER_KEPT,
        /** The job's own code threw. */
        JOB_FAILED
    }

    private final Reason reason;

    public EngineException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public static EngineException unavailable(String message) {
        return new EngineException(Reason.UNAVAILABLE, message);
    }

    public Reason reason() {
        return reason;
    }
}
