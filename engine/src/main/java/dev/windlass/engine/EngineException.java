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
        /** The call is not possible with the cluster's present clock. For example, a watermark cannot be set on the wall clock. */
        WRONG_CLOCK,
        /** The given time is so far in the future that it is taken for a mistake. */
        TOO_FAR_AHEAD,
        /** The cluster is not new, or does not fit the backup. */
        CANNOT_RESTORE,
        NOT_PUBLISHED,
        NO_LONGER_KEPT,
        /** The job's own code threw, or broke a limit. */
        JOB_FAILED,
        /** The call needs more memory than a node can give to one. */
        TOO_LARGE,
        /** The change was not made, because another may have come in between. Ask again, if it is still wanted. */
        OVERTAKEN,
        /** A submission with a higher {@link Turn} number has reused the idempotency key, and replaced its verdict. */
        TURN_PASSED,
        /** In the cluster's present state, only an admin may make the call. */
        NEEDS_ADMIN
    }

    private final Reason reason;
    private final boolean lacksHeap;

    public EngineException(Reason reason, String message) {
        this(reason, message, /* lacksHeap= */ false);
    }

    private EngineException(Reason reason, String message, boolean lacksHeap) {
        super(message);
        this.reason = reason;
        this.lacksHeap = lacksHeap;
    }

    public static EngineException unavailable(String message) {
        return new EngineException(Reason.UNAVAILABLE, message);
    }

    public static EngineException cannotRestore(String message) {
        return new EngineException(Reason.CANNOT_RESTORE, message);
    }

    public static EngineException noLongerKept(long window) {
        return new EngineException(Reason.NO_LONGER_KEPT, "Window " + window + " is no longer kept");
    }

    /** Returns the exception for a read of the latest window, which has ceased to be kept meanwhile. */
    public static EngineException overtakenRead() {
        return unavailable("Later windows have overtaken this read");
    }

    public static EngineException nonePublished() {
        return new EngineException(Reason.NOT_PUBLISHED, "No window is published yet");
    }

    public static EngineException notPublished(long window) {
        return new EngineException(Reason.NOT_PUBLISHED, "Window " + window + " is not published yet");
    }

    /** Returns the exception for a fault that the engine finds in a job. What a job throws is reported by {@link JobCode}. */
    public static EngineException jobFailed(String message) {
        return new EngineException(Reason.JOB_FAILED, message);
    }

    /** Returns the exception for a loop that has outgrown its node's heap. */
    public static EngineException loopTooLarge(String message) {
        return new EngineException(Reason.JOB_FAILED, message, /* lacksHeap= */ true);
    }

    /** Tells whether a smaller pass might not have failed. */
    public boolean lacksHeap() {
        return lacksHeap;
    }

    public Reason reason() {
        return reason;
    }
}
