package dev.windlass.engine;

/**
 * How many of the latest windows a node has been told to keep.
 *
 * @param windows that can be read
 * @param linkWindows that keep their raw input
 */
public record Keeping(long windows, long linkWindows) {
    public static Keeping of(EngineSettings settings) {
        return new Keeping(settings.keptWindows(), settings.keptInputWindows());
    }

    /** Returns the larger of each count. */
    public Keeping or(Keeping other) {
        return new Keeping(Math.max(windows, other.windows), Math.max(linkWindows, other.linkWindows));
    }
}
