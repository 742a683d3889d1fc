package dev.windlass.engine;

/**
 * A sender's sequence number for an idempotency key that it reuses. Such a key does not expire: its verdict is kept
 * until a submission with a higher number replaces it. Part of the stored format.
 *
 * @param number from 1
 * @param memo the sender's own text, which it can ask for by the key
 */
public record Turn(long number, String memo) {
    /** The turn of a key that is unknown, or was submitted without one. */
    public static final Turn NONE = new Turn(0, "");

    public static final int MAX_MEMO_BYTES = 4 << 10;
}
