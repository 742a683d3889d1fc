package dev.windlass.engine.released;

/** What a window's number becomes where it named a version of state. These releases kept all of its passes or none. */
record Version(long window, int passes) {
    static Version endOf(long window) {
        return new Version(window, Integer.MAX_VALUE);
    }
}
