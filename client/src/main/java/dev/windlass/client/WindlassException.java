package dev.windlass.client;

import org.jspecify.annotations.Nullable;

/** A call failed. The message names the cause. */
public final class WindlassException extends RuntimeException {
    /** The {@link #status} of a call that got no answer. A write may or may not have happened. */
    public static final int NO_ANSWER = 0;

    private final int status;

    WindlassException(int status, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.status = status;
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
}
