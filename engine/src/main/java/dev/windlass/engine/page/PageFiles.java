package dev.windlass.engine.page;

import dev.windlass.engine.platform.Folder;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Numbered pages in a series of files, so that the oldest can be deleted. One thread at a time uses it. */
final class PageFiles implements AutoCloseable {
    /** Pages of 64 KiB make files of 64 MiB. The tiny pages of tests make files of a few pages. */
    private static final int PAGE_BYTES_PER_PAGE_IN_A_FILE = 64;

    private final Folder folder;
    private final String prefix;
    private final int pageBytes;
    private final int pagesPerFile;
    private final NavigableMap<Long, Folder.File> open = new TreeMap<>();
    private long firstKept;

    PageFiles(Folder folder, String name, int pageBytes) {
        this.folder = folder;
        this.prefix = name + ".";
        this.pageBytes = pageBytes;
        this.pagesPerFile = Math.ceilDiv(pageBytes, PAGE_BYTES_PER_PAGE_IN_A_FILE);
    }

    void write(long page, MemorySegment contents) {
        fileOf(page).write(offsetOf(page), contents);
    }

    /** Unlike a read through a mapping, this throws if the disk fails or the file is cut short. */
    void read(long page, MemorySegment target) {
        fileOf(page).read(offsetOf(page), target);
    }

    /** Returns a page as its file has it, unchecked. The system keeps it in memory only while there is room. */
    MemorySegment map(long page) {
        return fileOf(page).map((long) pagesPerFile * pageBytes).asSlice(offsetOf(page), pageBytes);
    }

    /** Returns the names of the files that may have been written. */
    List<String> openNames() {
        return open.keySet().stream().map(number -> prefix + number).toList();
    }

    /** Deletes the files that hold only earlier pages than this one, also those that an earlier process left. */
    void deleteBefore(long page) {
        long first = page / pagesPerFile;
        if (first > firstKept) {
            firstKept = first;
            open.headMap(first).values().forEach(Folder.File::close);
            open.headMap(first).clear();
            folder.names().stream()
                    .filter(name -> name.startsWith(prefix) && Long.parseLong(name.substring(prefix.length())) < first)
                    .forEach(folder::delete);
        }
    }

    /** Leaves the files on the disk. */
    @Override
    public void close() {
        open.values().forEach(Folder.File::close);
        open.clear();
    }

    private Folder.File fileOf(long page) {
        return open.computeIfAbsent(page / pagesPerFile, number -> folder.open(prefix + number));
    }

    private long offsetOf(long page) {
        return page % pagesPerFile * pageBytes;
    }
}
