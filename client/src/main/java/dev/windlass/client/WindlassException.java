package dev.windlass.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call failed. The message names the cause. */
public final class WindlassException extends RuntimeException {
    /** The {@link #status} of a call that got no answer. A write may or may not have happened. */
    public static final int NO_ANSWER = 0;

    private final int status;
    private final @Nullable String refusal;

    WindlassException(int status, String message, @Nullable Throwable cause) {
        this(status, message, cause, null);
    }

    private WindlassException(int status, String message, @Nullable Throwable cause, @Nullable String refusal) {
        super(message, cause);
        this.status = status;
        this.refusal = refusal;
    }

    /**
     * Returns the failure of a call that has used up its retries. It leads with the cluster's last refusal, if any,
     * since the last attempt may only have met a dead node.
     */
    static WindlassException outOfPatience(String lastUrl, String lastFailure, @Nullable String refusal) {
        String summary = refusal == null ? "No answer from the cluster" : "The cluster is refusing: " + refusal;
        String last = lastUrl + (lastFailure.equals(refusal) ? "" : ": " + lastFailure);
        return new WindlassException(NO_ANSWER, summary + ". Last tried " + last, null, refusal);
    }

    static WindlassException afterUnansweredAttempt(String refusal) {
        return new WindlassException(
                NO_ANSWER,
                "An attempt got no answer, so the batch may be stored. Its retry was refused: " + refusal,
                null);
    }

    static WindlassException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new WindlassException(NO_ANSWER, "Interrupted while waiting for the cluster", cause);
    }

    /**
     * Returns the HTTP status, or {@link #NO_ANSWER}. From 400 to 499 the call changed nothing. A window that is not
     * published yet gives 404, and one that is no longer kept gives 410.
     */
    public int status() {
        return status;
    }

    /** Returns the reason that came with the last 429 or 503, if the call got one before its patience ran out. */
    public Optional<String> refusal() {
        return Optional.ofNullable(refusal);
    }
}
