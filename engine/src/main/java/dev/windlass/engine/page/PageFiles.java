package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.windlass.engine.platform.Folder;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Numbered pages in a series of files, so that the oldest can be deleted. Threads may read side by side, but not while another does anything else.
 *
 * <p>A page is stored as <em>blocks</em>, each followed by a checksum of its own, so that a few bytes can be read and checked
 * without the rest. That checksum also covers the block's number and a checksum of all the page's checksums, which only the caller
 * keeps. A sound block from another place, another copy or an earlier write of the page is therefore refused too.
 *
 * <p>Files are never mapped, because the bytes behind a mapping can change after they have been checked.
 */
final class PageFiles implements AutoCloseable {
    /** Pages of 64 KiB make files of 64 MiB. The tiny pages of tests make files of a few pages. */
    private static final int PAGE_BYTES_PER_PAGE_IN_A_FILE = 64;

    /** Reading and checking a block of 1 KiB costs little more than the system call. */
    private static final int MAX_BLOCK_BYTES = 1 << 10;

    private static final int MIN_BLOCKS_PER_PAGE = 2;
    private static final Pattern FILE_NUMBER = Pattern.compile("[0-9]{1,18}");

    private final Folder folder;
    private final String prefix;
    private final int pagesPerFile;
    private final int blockBytes;
    private final int blocksPerPage;
    private final int storedBlockBytes;
    private final NavigableMap<Long, Folder.File> open = new TreeMap<>();
    private long firstKept;

    PageFiles(Folder folder, String name, int pageBytes) {
        this.folder = folder;
        this.prefix = name + ".";
        this.pagesPerFile = Math.ceilDiv(pageBytes, PAGE_BYTES_PER_PAGE_IN_A_FILE);
        this.blockBytes = Math.clamp(pageBytes / MIN_BLOCKS_PER_PAGE, Long.BYTES, MAX_BLOCK_BYTES);
        this.blocksPerPage = pageBytes / blockBytes;
        this.storedBlockBytes = blockBytes + Integer.BYTES;
    }

    /** Returns the size of a block, which is a power of two. */
    int blockBytes() {
        return blockBytes;
    }

    /** Stores a page, and returns the checksum that is needed to read it. */
    int write(long page, MemorySegment contents) {
        ByteBuffer stored = ByteBuffer.allocate(blocksPerPage * storedBlockBytes);
        ByteBuffer blockChecksums = ByteBuffer.allocate(blocksPerPage * Integer.BYTES);
        for (int block = 0; block < blocksPerPage; block++) {
            int start = block * storedBlockBytes;
            MemorySegment.copy(contents, JAVA_BYTE, (long) block * blockBytes, stored.array(), start, blockBytes);
            blockChecksums.putInt(Checksums.of(stored.array(), start, blockBytes));
        }
        int pageChecksum = Checksums.of(blockChecksums.array(), 0, blockChecksums.capacity());
        for (int block = 0; block < blocksPerPage; block++) {
            int checksum = tied(blockChecksums.getInt(block * Integer.BYTES), pageChecksum, block);
            stored.putInt(block * storedBlockBytes + blockBytes, checksum);
        }
        fileOf(page).write(positionOf(page, 0), MemorySegment.ofArray(stored.array()));
        return pageChecksum;
    }

    /**
     * Fills {@code target} with the bytes of a page from an offset on. It writes nothing there that has not been checked.
     *
     * @throws DamagedCopy if the file does not hold what was written
     * @throws UncheckedIOException if it is cut short, or cannot be read
     */
    void read(long page, int pageChecksum, int offset, MemorySegment target) {
        int end = offset + (int) target.byteSize();
        int firstBlock = offset / blockBytes;
        int endBlock = Math.ceilDiv(end, blockBytes);
        ByteBuffer stored = ByteBuffer.allocate((endBlock - firstBlock) * storedBlockBytes);
        fileOf(page).read(positionOf(page, firstBlock), MemorySegment.ofArray(stored.array()));
        for (int block = firstBlock; block < endBlock; block++) {
            int start = (block - firstBlock) * storedBlockBytes;
            if (stored.getInt(start + blockBytes)
                    != tied(Checksums.of(stored.array(), start, blockBytes), pageChecksum, block)) {
                throw new DamagedCopy("A block of " + nameOf(page / pagesPerFile) + " has the wrong checksum");
            }
            int from = Math.max(offset, block * blockBytes);
            int to = Math.min(end, (block + 1) * blockBytes);
            MemorySegment.copy(stored.array(), start + from % blockBytes, target, JAVA_BYTE, from - offset, to - from);
        }
    }

    /** Returns the names of the files that may have been written. */
    List<String> openNames() {
        return open.keySet().stream().map(this::nameOf).toList();
    }

    /** Deletes the files that hold only earlier pages than this one, also those that an earlier process left. */
    void deleteBefore(long page) {
        long first = page / pagesPerFile;
        if (first > firstKept) {
            firstKept = first;
            open.headMap(first).values().forEach(Folder.File::close);
            open.headMap(first).clear();
            folder.names().stream()
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()))
                    .filter(number -> FILE_NUMBER.matcher(number).matches() && Long.parseLong(number) < first)
                    .forEach(number -> folder.delete(prefix + number));
        }
    }

    /** Leaves the files on the disk. */
    @Override
    public void close() {
        open.values().forEach(Folder.File::close);
        open.clear();
    }

    private static int tied(int blockChecksum, int pageChecksum, int block) {
        return blockChecksum + pageChecksum + block;
    }

    private synchronized Folder.File fileOf(long page) {
        return open.computeIfAbsent(page / pagesPerFile, number -> folder.open(nameOf(number)));
    }

    private String nameOf(long file) {
        return prefix + file;
    }

    private long positionOf(long page, int block) {
        return (page % pagesPerFile * blocksPerPage + block) * storedBlockBytes;
    }
}
