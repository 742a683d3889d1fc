package dev.windlass.engine.platform;

import java.lang.foreign.MemorySegment;

/** Local disk space for data that need not be in memory, and need not outlive the process. */
@FunctionalInterface
public interface Scratch {
    /** Opens an empty region. */
    Region open();

    /** Memory that the operating system may write out to disk. One thread at a time uses a region. */
    interface Region extends AutoCloseable {
        /**
         * Returns zeroed memory, aligned for longs, that is valid until the region is closed. May block on the disk.
         *
         * @throws java.io.UncheckedIOException if the disk is full
         */
        MemorySegment allocate(int bytes);

        @Override
        void close();
    }
}
