package dev.windlass.engine.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Files on this node's own disk that may outlive its process. They are only a cache: at any time one may be missing, old,
 * foreign, cut short or damaged, so whoever reads one checks the bytes that it has read.
 *
 * <p>Every method may block on the disk, and throws {@link UncheckedIOException} if that is full or fails.
 */
public interface Folder {
    /** A folder that has no room for anything. */
    Folder NONE = new Folder() {
        @Override
        public List<String> names() {
            return List.of();
        }

        @Override
        public File open(String name) {
            throw new UncheckedIOException(new IOException("There is no disk"));
        }

        @Override
        public void rename(String from, String to) {
            open(from).close();
        }

        @Override
        public void delete(String name) {}
    };

    /** Returns the files' names in ascending order. */
    List<String> names();

    /** Opens a file, after creating it if need be. */
    File open(String name);

    /** Renames a file in one step, in place of any that has the new name. */
    void rename(String from, String to);

    /** Removes a file, if it is there. */
    void delete(String name);

    /** An open file. One thread at a time uses it. */
    interface File extends AutoCloseable {
        long size();

        /** Fills {@code target}, and fails if the file ends before that is full. */
        void read(long position, MemorySegment target);

        void write(long position, MemorySegment source);

        /** Makes what has been written survive a power cut. */
        void sync();

        @Override
        void close();
    }
}
