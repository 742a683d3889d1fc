package dev.windlass.engine.state;

/** A point in the history of carried state: after that many passes over a window. Part of the stored format. */
public record Version(long window, int passes) implements Comparable<Version> {
    private static final int ALL_PASSES = Integer.MAX_VALUE;

    /** Before the first window. */
    public static final Version EMPTY = endOf(CarriedState.NO_WINDOW);

    public static Version endOf(long window) {
        return new Version(window, ALL_PASSES);
    }

    /** Returns the version that a pass leaves. Passes count from 0. */
    public static Version afterPass(long window, int pass) {
        return new Version(window, pass + 1);
    }

    /** Returns how many passes a window that is not finished has had. */
    public int passesOver(long unfinished) {
        return window == unfinished && passes != ALL_PASSES ? passes : 0;
    }

    public boolean isAfter(Version other) {
        return compareTo(other) > 0;
    }

    public Version orLater(Version other) {
        return other.isAfter(this) ? other : this;
    }

    @Override
    public int compareTo(Version other) {
        return window == other.window ? Integer.compare(passes, other.passes) : Long.compare(window, other.window);
    }
}
