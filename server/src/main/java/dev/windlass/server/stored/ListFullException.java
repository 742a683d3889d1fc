package dev.windlass.server.stored;

/** A change would take a list past one of its limits, and was not made. The message can be shown to a client. */
public final class ListFullException extends RuntimeException {
    ListFullException(String message) {
        super(message);
    }

    public static void requireAtMost(int limit, int needed, String holder, String unit) {
        if (needed > limit) {
            throw new ListFullException(
                    "%s can hold %d %s, and this change would make %d".formatted(holder, limit, unit, needed));
        }
    }
}
