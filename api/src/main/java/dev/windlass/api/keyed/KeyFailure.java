package dev.windlass.api.keyed;

import org.jspecify.annotations.Nullable;

/** A job failed at one key. The engine adds the window and the superstep. */
public final class KeyFailure extends RuntimeException {
    private static final int MAX_KEY_CHARS = 200;

    private KeyFailure(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    static KeyFailure of(String doing, Object key, Throwable cause) {
        return new KeyFailure(doing + " key " + quote(key) + ": " + cause, cause);
    }

    static KeyFailure ofInput(Object record, Throwable cause) {
        return new KeyFailure("finding the key of " + quote(record) + ": " + cause, cause);
    }

    static KeyFailure notConverged(int round, Object key) {
        return new KeyFailure(
                "the loop has not converged within the limit on supersteps, and key " + quote(key)
                        + " is still active in round " + round,
                null);
    }

    /** Leaves out the class's name, because this becomes part of a sentence that users read. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return String.valueOf(getMessage());
    }

    private static String quote(Object key) {
        String text = key.toString();
        return "'" + (text.length() > MAX_KEY_CHARS ? text.substring(0, MAX_KEY_CHARS) + "..." : text) + "'";
    }
}
