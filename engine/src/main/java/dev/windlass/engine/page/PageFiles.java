package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.windlass.engine.platform.Folder;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Numbered pages in a series of files, so that the oldest can be deleted. Threads may read side by side, but not while
 * another does anything else.
 *
 * <p>A page is stored as <em>blocks</em>, each followed by a checksum of its own, so that a few bytes can be read and
 * checked without the rest. That checksum also covers the block's number and a checksum of all the page's checksums,
 * which only the caller keeps. A sound block from another place, another copy or an earlier write of the page is
 * therefore refused too.
 *
 * <p>A file is deleted only as a whole. So while the log is short, each <em>stretch</em> of pages, as many as the
 * largest file holds, is cut into smaller files.
 *
 * <p>Files are never mapped, because the bytes behind a mapping can change after they have been checked.
 */
final class PageFiles implements AutoCloseable {
    /**
     * A file holds at most one page for each 64 bytes of the page size. So pages of 64 KiB make files of up to 64 MiB,
     * and the tiny pages of tests make files of a few pages.
     */
    private static final int PAGE_BYTES_PER_PAGE_IN_A_FILE = 64;

    /** Reading and checking a block of 1 KiB costs little more than the system call. */
    private static final int MAX_BLOCK_BYTES = 1 << 10;

    private static final int MIN_BLOCKS_PER_PAGE = 2;
    /** The most files into which a full file's worth of pages is cut. Every file stays open, so none may be tiny. */
    private static final int MAX_FILES_PER_STRETCH = 64;

    private static final int KEPT_PAGES_PER_PAGE_IN_A_FILE = 2;

    /**
     * Matches the end of a file's name: the number of its stretch of pages and, unless it starts that stretch, how many
     * pages come before it there.
     */
    private static final Pattern PLACE = Pattern.compile("([0-9]{1,12})(?:-([0-9]{1,6}))?");

    private final Folder folder;
    private final String prefix;
    private final int pagesPerStretch;
    private final int blockBytes;
    private final int blocksPerPage;
    private final int storedBlockBytes;

    /** The open files, by the number of their first page. */
    private final NavigableMap<Long, Folder.File> open = new TreeMap<>();

    /** The first pages of the files that do not start a stretch. */
    private final NavigableSet<Long> cuts = new TreeSet<>();

    private long firstFile;
    private long firstKept;
    private long firstUnwritten;

    PageFiles(Folder folder, String name, int pageBytes) {
        this.folder = folder;
        this.prefix = name + ".";
        this.pagesPerStretch = Math.ceilDiv(pageBytes, PAGE_BYTES_PER_PAGE_IN_A_FILE);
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
        if (page >= firstUnwritten) {
            firstUnwritten = page + 1;
            if (page - startOf(page)
                    >= Math.max(
                            Math.ceilDiv(pagesPerStretch, MAX_FILES_PER_STRETCH),
                            (page - firstKept) / KEPT_PAGES_PER_PAGE_IN_A_FILE)) {
                cuts.add(page);
            }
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
                throw new DamagedCopy("A block of " + nameOf(startOf(page)) + " has the wrong checksum");
            }
            int from = Math.max(offset, block * blockBytes);
            int to = Math.min(end, (block + 1) * blockBytes);
            MemorySegment.copy(stored.array(), start + from % blockBytes, target, JAVA_BYTE, from - offset, to - from);
        }
    }

    long[] cuts() {
        return cuts.stream().mapToLong(Long::longValue).toArray();
    }

    /** Goes on with existing files, which hold the pages from {@code fromPage} up to {@code toPage}. */
    void reopen(long fromPage, long toPage, long[] earlierCuts) {
        firstKept = fromPage;
        firstUnwritten = toPage;
        Arrays.stream(earlierCuts).forEach(cuts::add);
    }

    /** Returns the names of the files that may have been written. */
    List<String> openNames() {
        return open.keySet().stream().map(this::nameOf).toList();
    }

    /** Deletes the files that hold only earlier pages than this one, also those that an earlier process left. */
    void deleteBefore(long page) {
        firstKept = page;
        long first = startOf(page);
        if (first > firstFile) {
            firstFile = first;
            open.headMap(first).values().forEach(Folder.File::close);
            open.headMap(first).clear();
            cuts.headSet(first).clear();
            folder.names().stream().filter(name -> startsBefore(name, first)).forEach(folder::delete);
        }
    }

    /** Closes the files, and leaves them on the disk. */
    @Override
    public void close() {
        open.values().forEach(Folder.File::close);
        open.clear();
    }

    private static int tied(int blockChecksum, int pageChecksum, int block) {
        return blockChecksum + pageChecksum + block;
    }

    private synchronized Folder.File fileOf(long page) {
        return open.computeIfAbsent(startOf(page), start -> folder.open(nameOf(start)));
    }

    private long startOf(long page) {
        return Math.max(page - page % pagesPerStretch, Objects.requireNonNullElse(cuts.floor(page), 0L));
    }

    private String nameOf(long start) {
        return prefix + start / pagesPerStretch + (start % pagesPerStretch == 0 ? "" : "-" + start % pagesPerStretch);
    }

    private boolean startsBefore(String name, long page) {
        Matcher place = PLACE.matcher(name.startsWith(prefix) ? name.substring(prefix.length()) : "");
        return place.matches()
                && Long.parseLong(place.group(1)) * pagesPerStretch
                                + Long.parseLong(Objects.requireNonNullElse(place.group(2), "0"))
                        < page;
    }

    private long positionOf(long page, int block) {
        return ((page - startOf(page)) * blocksPerPage + block) * storedBlockBytes;
    }
}
