package dev.windlass.engine;

/**
 * Which windows have not expired. The control record holds this, and it never moves back, since what it leaves out gets deleted.
 * The settings only say how far the coordinator moves it on.
 *
 * @param firstWindow the first that can be read
 * @param firstInput the first whose raw input can be read
 */
public record Kept(long firstWindow, long firstInput) {
    public static final Kept ALL = new Kept(0, 0);

    /** Returns what the settings ask to keep once a window is published. */
    public static Kept by(Keeping keeping, long published) {
        return ALL.and(new Kept(published - keeping.windows() + 1, published - keeping.linkWindows() + 1));
    }

    /** Returns what a restored cluster has at first: the backup's one window, without its raw input. */
    public static Kept afterRestoring(long window) {
        return new Kept(window, window + 1);
    }

    /** Returns the windows that both keep, which start at the later of each pair of bounds. */
    public Kept and(Kept other) {
        return new Kept(Math.max(firstWindow, other.firstWindow), Math.max(firstInput, other.firstInput));
    }
}
