package dev.windlass.engine;

import dev.windlass.api.Rows;

/**
 * One request's worth of input.
 *
 * @param key the client's idempotency key
 * @param fingerprint a hash of the request, which tells a repeat from another request with the same key
 * @param records rows of the job's source, each with its time in field 0, in at most {@link #MAX_BYTES}
 * @param note kept with the verdict, for whatever the caller decided about the request and could not decide again
 */
public record Submission(String key, long fingerprint, Rows records, byte[] note) {
    /** The limit on {@link Rows#encodedBytes}. */
    public static final int MAX_BYTES = 80 << 20;
}
