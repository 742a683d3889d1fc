package dev.windlass.engine;

/** The first and the last of the windows that have input. Without any, the first is after the last. */
public record InputWindows(long firstWindow, long lastWindow) {
    public static final InputWindows NONE = new InputWindows(Long.MAX_VALUE, Long.MIN_VALUE);

    public InputWindows and(InputWindows other) {
        return new InputWindows(Math.min(firstWindow, other.firstWindow), Math.max(lastWindow, other.lastWindow));
    }
}
