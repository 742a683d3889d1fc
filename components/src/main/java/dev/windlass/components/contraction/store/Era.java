package dev.windlass.components.contraction.store;

/**
 * The period in which hooks were made: with a window's own links, in a repair, or in a rebuild. After a retraction, the
 * remaining links are joined <em>anew</em>, as if in a window of their own. A repair does that just before its window's
 * own links. A rebuild does it in many rounds, which count as before all windows.
 *
 * @param round 0 for the window's own links
 */
public record Era(long window, int round) {
    /** The {@link #number} of the era of a rebuild. */
    public static final long REBUILT = 0;

    /** Returns the number of the era of a window's own links. */
    public static long of(long window) {
        return 2 * window + 1;
    }

    /** Returns the number of the era in which a window's repair joins links anew. */
    static long ofRepair(long window) {
        return of(window) - 1;
    }

    /** Tells whether a {@link #moment} belongs to a window's own links, and not to a repair or a rebuild. */
    static boolean isOfOwnLinks(long moment) {
        return moment > REBUILT && !isAnew(moment);
    }

    public static long windowOf(long number) {
        return number / 2;
    }

    public static boolean isAnew(long number) {
        return number % 2 == 0;
    }

    public boolean isAnew() {
        return round > 0;
    }

    /** Returns a number by which eras are ordered. All rounds of a rebuild have the same number. */
    public long number() {
        return isAnew() ? ofRepair(window) : of(window);
    }

    /** Like {@link #number}, but it also orders the rounds of a rebuild, which get negative values. */
    public long moment() {
        return number() == REBUILT ? (long) Integer.MIN_VALUE + round : number();
    }
}
