package dev.windlass.cluster.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** A sparse file that has no name, is mapped once, and is handed out in runs of pages. */
final class Slab {
    static final int PAGE_BYTES = 16 << 10;
    static final int NO_ROOM = -1;

    private static final byte[] ZEROS = new byte[256 << 10];

    private final Arena mapping = Arena.ofShared();
    /** Guarded by the owner's lock. */
    private final BitSet taken = new BitSet();
    /** Not a channel, which an interrupt of one user would close for all. */
    private final RandomAccessFile file;

    private final MemorySegment memory;
    private final int pages;
    private volatile int pagesOnDisk;

    Slab(Path directory, int pages) throws IOException {
        this.pages = pages;
        Path name = Files.createTempFile(directory, "slab-", "");
        this.file = new RandomAccessFile(name.toFile(), "rw");
        try {
            Files.delete(name);
            this.memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, (long) pages * PAGE_BYTES, mapping);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Takes the first free run of this many pages, and returns where it starts, or {@link #NO_ROOM}. */
    int take(int count) {
        int first = taken.nextClearBit(0);
        while (first + count <= pages) {
            int end = taken.nextSetBit(first);
            if (end < 0 || end - first >= count) {
                taken.set(first, first + count);
                return first;
            }
            first = taken.nextClearBit(end);
        }
        return NO_ROOM;
    }

    void giveBack(int first, int count) {
        taken.clear(first, first + count);
    }

    boolean isUnused() {
        return taken.isEmpty();
    }

    /** Tells whether a run reaches past the part of the file that has been used before, and so needs more disk. */
    boolean grows(int first, int count) {
        return first + count > pagesOnDisk;
    }

    /**
     * Zeroes a run through the file, which makes the file system find room for it now. Touching the mapping instead
     * would turn a full disk into a signal, at some later write.
     */
    synchronized MemorySegment zeroed(int first, int count) throws IOException {
        long offset = (long) first * PAGE_BYTES;
        long length = (long) count * PAGE_BYTES;
        file.seek(offset);
        for (long left = length; left > 0; left -= ZEROS.length) {
            file.write(ZEROS, 0, (int) Math.min(left, ZEROS.length));
        }
        pagesOnDisk = Math.max(pagesOnDisk, first + count);
        return memory.asSlice(offset, length);
    }

    /** Returns the file's space to the disk. */
    void delete() throws IOException {
        mapping.close();
        file.close();
    }
}
