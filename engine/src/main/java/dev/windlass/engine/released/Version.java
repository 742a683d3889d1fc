package dev.windlass.engine.released;

/**
 * The version of state that a window's number stood for in releases 0.1.0 and 0.2.0. They kept all of a window's passes
 * or none.
 */
record Version(long window, int passes) {
    static Version endOf(long window) {
        return new Version(window, Integer.MAX_VALUE);
    }
}
