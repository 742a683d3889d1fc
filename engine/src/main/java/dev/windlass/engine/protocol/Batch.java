package dev.windlass.engine.protocol;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.state.Version;

/**
 * Windows that have input, to be run in order and synced together. Of the last one, an incremental job takes as much as
 * a pass can hold.
 *
 * @param number counts the batches of an epoch, from 1
 * @param after the last window published before them
 * @param pass how many passes the first window has had
 * @param early whether this is a pass over one window that is still open
 */
public record Batch(long number, long after, long[] windows, int pass, boolean early) {
    public static final int MAX_WINDOWS = 256;

    /** The other passes that a window may have are kept for the input that is waiting when it closes. */
    public static final int MAX_EARLY_PASSES = LoopContext.MAX_PASSES - LoopContext.MAX_PASSES / 8;

    /** Returns the state that this batch builds on. */
    public Version base() {
        return pass == 0 ? Version.endOf(after) : new Version(windows[0], pass);
    }

    public long lastWindow() {
        return windows[windows.length - 1];
    }
}
