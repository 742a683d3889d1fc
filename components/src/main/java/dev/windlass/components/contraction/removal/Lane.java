package dev.windlass.components.contraction.removal;

/** The retractions of one lane take effect in the order of their {@code until}. The numbers are part of the stored formats. */
public enum Lane {
    /** Those that only name accounts and pairs. */
    QUICK(0),
    /** Those with {@code seen}, which go through all links. */
    SLOW(1);

    public final int number;

    Lane(int number) {
        this.number = number;
    }

    /** Returns the name of this lane's own part of the job. */
    String nameOf(String part) {
        return part + "-" + number;
    }
}
