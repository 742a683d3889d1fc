package dev.windlass.engine;

/**
 * Makes an idempotency key last: its verdict is kept until a submission with a higher turn takes the key. Part of the stored format.
 *
 * @param number from 1
 * @param memo the sender's own text, which it can ask for by the key
 */
public record Turn(long number, String memo) {
    /** That of a key which is unknown, or was given no turn. */
    public static final Turn NONE = new Turn(0, "");

    public static final int MAX_MEMO_BYTES = 4 << 10;
}
