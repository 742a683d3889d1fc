package dev.windlass.components.contraction.near;

import dev.windlass.api.PublishedWindow;

/**
 * Counts the heap that a search holds, and reserves it from the node's budget for reads. It reserves 16 KiB ahead, since the count
 * changes with every account.
 */
final class HeldHeap implements AutoCloseable {
    private static final long STEP_BYTES = 16 << 10;

    private final PublishedWindow window;
    private long bytes;
    private long reserved;

    HeldHeap(PublishedWindow window) {
        this.window = window;
    }

    /** Adds bytes to the count, or subtracts them if negative. Throws if the node cannot spare the memory. */
    void add(long change) {
        bytes += change;
        if (bytes > reserved) {
            long more = bytes - reserved + STEP_BYTES;
            window.hold(more);
            reserved += more;
        }
    }

    @Override
    public void close() {
        window.release(reserved);
        reserved = 0;
    }
}
