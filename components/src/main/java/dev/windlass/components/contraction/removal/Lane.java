package dev.windlass.components.contraction.removal;

/**
 * One of the two classes of retractions. Within a lane, retractions take effect in the order of their {@code until}.
 * The numbers are part of the stored formats.
 */
public enum Lane {
    /** Retractions that only name accounts and pairs. */
    QUICK(0),
    /** Retractions of a range of time (with {@code seen}), which need a scan of all links. */
    SLOW(1);

    public final int number;

    Lane(int number) {
        this.number = number;
    }

    /** Returns a name for this lane's own copy of a channel, an archive or some loop state. */
    String nameOf(String part) {
        return part + "-" + number;
    }
}
