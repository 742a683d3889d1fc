package dev.windlass.engine.protocol;

import dev.windlass.engine.state.Version;

/**
 * Windows that have input, to be finished in order and synced together.
 *
 * @param number counts the batches of an epoch, from 1
 * @param after the last window published before them
 * @param pass how many early passes the first window has had
 * @param early whether this is a pass over one window that is still open
 */
public record Batch(long number, long after, long[] windows, int pass, boolean early) {
    public static final int MAX_WINDOWS = 256;

    /** Returns the state that this batch builds on. */
    public Version base() {
        return pass == 0 ? Version.endOf(after) : new Version(windows[0], pass);
    }

    public long lastWindow() {
        return windows[windows.length - 1];
    }

    /** Tells whether the first window may be cut. A cut builds on published state and on all of a window's input. */
    public boolean mayCut() {
        return pass == 0 && !early;
    }
}
