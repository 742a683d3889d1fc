package dev.windlass.engine.platform;

/** Local disk space for data that need not be in memory, and need not outlive the process. */
@FunctionalInterface
public interface Scratch {
    /** Opens an empty region, which takes nothing until it is written. */
    Region open();

    /**
     * Bytes that are added at one end. The disk may damage them, so whoever reads them checks them. One thread at a time uses a
     * region. Its methods may block, and throw {@link java.io.UncheckedIOException} if the disk is full or fails.
     */
    interface Region extends AutoCloseable {
        /** Adds the first bytes of an array, and returns where they can be read. */
        long append(byte[] bytes, int length);

        /** Returns what one call of {@link #append} has added. */
        byte[] read(long position, int length);

        @Override
        void close();
    }
}
