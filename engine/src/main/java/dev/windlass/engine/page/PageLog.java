package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Folder;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are added at one end, dropped at the other, and seldom read. One thread at a time changes it. While that only appends,
 * others may read what it has appended before.
 *
 * <p>A full page does not change, so it can be {@linkplain #spillBefore spilled} to a file once and for all. An image then needs
 * only its checksum, so reopening a log reads none of it, however long it is. Spilled bytes are copied into memory, checked
 * there, and used only from that copy.
 */
public final class PageLog implements AutoCloseable {
    /** Stands for the memory of a last page whose bytes have all been dropped. The next write outgrows it. */
    private static final MemorySegment UNUSED = MemorySegment.ofArray(new byte[0]);

    private final PagePool pool;
    private final PagePool scraps;
    private final Folder folder;
    private final String name;
    private final Consumer<String> onDamage;
    private final int pageBytes;
    private final int pageShift;

    /** The log's pages. Those before {@link #firstInMemory} are spilled to files. */
    private volatile Page[] pages = {};

    private int pageCount;

    /** Null until the log has been longer than a page. A partition has hundreds of logs, and most never are. */
    private @Nullable OnDisk onDisk;

    private long firstPage;
    private long firstInMemory;
    private long end;

    /**
     * What an {@link ImageFile} stores about a log, beside the contents of its last page. {@code checksums} are those
     * of the earlier pages.
     */
    public record Outline(long end, int[] checksums, long[] cuts) {}

    private record OnDisk(PageFiles files, BlockCache cache) {}

    /** A page that is spilled has a checksum instead of memory. */
    private static final class Page {
        @Nullable
        MemorySegment memory;

        /**
         * The {@linkplain PagePool#scraps small page} that this page began as, if any. Once outgrown it stays as long
         * as the page does, since a reader may still be in it.
         */
        @Nullable
        MemorySegment scrap;

        int checksum;
    }

    /** {@code onDamage} is told what is wrong before a read of a damaged page throws, since a job's code may be what catches that. */
    public PageLog(PagePool pool, Folder folder, String name, Consumer<String> onDamage) {
        this.pool = pool;
        this.scraps = pool.scraps();
        this.pageBytes = pool.pageBytes();
        this.pageShift = Integer.numberOfTrailingZeros(pageBytes);
        this.folder = folder;
        this.name = name;
        this.onDamage = onDamage;
    }

    /** Returns how many bytes have been added, those that were dropped at the front included. */
    public long end() {
        return end;
    }

    /** Returns how many of the bytes that are kept are in files. */
    public long spilledBytes() {
        return (firstInMemory - firstPage) << pageShift;
    }

    public boolean isSpilled(long offset) {
        return offset >>> pageShift < firstInMemory;
    }

    /** Adds the first {@code length} bytes of an array. If it throws, it has added none. */
    public void append(byte[] source, int length) {
        for (int done = 0; done < length; ) {
            int start = offsetInPage(end + done);
            int part = Math.min(length - done, pageBytes - start);
            MemorySegment.copy(source, done, pageToWrite(end + done, part), JAVA_BYTE, start, part);
            done += part;
        }
        end += length;
    }

    /** Adds all of the longs. If it throws, it has added none. The log must hold nothing but longs. */
    public void append(long[] source) {
        long offset = end;
        for (long value : source) {
            pageToWrite(offset, Long.BYTES).set(JAVA_LONG_UNALIGNED, offsetInPage(offset), value);
            offset += Long.BYTES;
        }
        end = offset;
    }

    public long getLong(long index) {
        long offset = index * Long.BYTES;
        return isSpilled(offset)
                ? onDisk().cache.getLong(offset)
                : pageAt(offset).get(JAVA_LONG_UNALIGNED, offsetInPage(offset));
    }

    public byte[] getBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int part = Math.min(length - done, pageBytes - offsetInPage(offset + done));
            copy(offset + done, MemorySegment.ofArray(bytes).asSlice(done, part));
            done += part;
        }
        return bytes;
    }

    /** Drops the bytes from an offset on. */
    public void truncate(long newEnd) {
        long last = newEnd >>> pageShift;
        if (last < firstInMemory) {
            MemorySegment kept = MemorySegment.ofArray(getBytes(last << pageShift, offsetInPage(newEnd)));
            dropPages(last + 1, endPage());
            page(last).memory = pool.take().copyFrom(kept);
            firstInMemory = last;
            onDisk().cache.clear();
        } else {
            dropPages(Math.min(last + 1, endPage()), endPage());
        }
        end = newEnd;
    }

    /** Frees the pages that end by an offset. A log that is left without a byte keeps no memory. */
    public void dropBefore(long offset) {
        long first = offset >>> pageShift;
        if (first > firstPage) {
            dropPages(firstPage, first);
            firstPage = first;
            firstInMemory = Math.max(firstInMemory, first);
            onDisk().files.deleteBefore(first);
            if (spilledBytes() == 0) {
                onDisk().cache.clear();
            }
        }
        if (offset == end && pageCount > 0 && pageAt(offset).byteSize() > scraps.pageBytes()) {
            free(page(first));
            page(first).memory = UNUSED;
        }
    }

    /** Like {@link #spillBefore}, for any full page. */
    public boolean spill() {
        return spillBefore(end);
    }

    /**
     * Moves the oldest page that is in memory to a file if it ends by an offset, and tells whether it has moved one.
     *
     * @throws UncheckedIOException if the disk refuses it, which does no harm
     */
    public boolean spillBefore(long offset) {
        if (firstInMemory >= offset >>> pageShift) {
            return false;
        }
        MemorySegment memory = pageAt(firstInMemory << pageShift);
        int checksum = onDisk().files.write(firstInMemory, memory);
        Page page = page(firstInMemory++);
        page.checksum = checksum;
        free(page);
        return true;
    }

    /** Reads the first spilled page at or after an offset, only to check it. Returns where that ends, if there is one. */
    public OptionalLong checkSpilledPage(long offset) {
        long start = Math.max(offset >>> pageShift, firstPage) << pageShift;
        if (!isSpilled(start)) {
            return OptionalLong.empty();
        }
        var _ = getBytes(start, pageBytes);
        return OptionalLong.of(start + pageBytes);
    }

    /**
     * Saves the log up to an offset in an image. It spills all earlier pages to files, adds the page with that offset,
     * and returns what is needed to load the log.
     */
    public Outline save(long upTo, ImageFile.Draft image) {
        long last = upTo >>> pageShift;
        while (firstInMemory < last) {
            spillBefore(upTo);
        }
        image.syncFirst(onDisk == null ? List.of() : onDisk.files.openNames());
        image.add(() -> {
            Rows lastPage = new Rows(1);
            lastPage.add();
            lastPage.appendBytes(getBytes(last << pageShift, offsetInPage(upTo)), 0, offsetInPage(upTo));
            return lastPage;
        });
        return new Outline(
                upTo,
                Arrays.stream(pages, 0, (int) (last - firstPage))
                        .mapToInt(page -> page.checksum)
                        .toArray(),
                onDisk == null ? new long[0] : onDisk.files.cuts());
    }

    /** Makes this empty log what {@link #save} described. */
    public void load(Outline outline, ImageFile.Reader image) {
        firstInMemory = outline.end() >>> pageShift;
        end = firstInMemory << pageShift;
        firstPage = firstInMemory - outline.checksums().length;
        if (firstInMemory > 0 || outline.cuts().length > 0) {
            onDisk().files.reopen(firstPage, firstInMemory, outline.cuts());
        }
        for (int checksum : outline.checksums()) {
            addPage().checksum = checksum;
        }
        append(image.next().bytes(), offsetInPage(outline.end()));
    }

    /** Frees the memory, and leaves the files on the disk. */
    @Override
    public void close() {
        dropPages(firstPage, endPage());
        if (onDisk != null) {
            onDisk.cache.clear();
            onDisk.files.close();
        }
    }

    /** Readers call this only for spilled pages, so only the thread that changes the log ever creates it. */
    private OnDisk onDisk() {
        if (onDisk == null) {
            PageFiles created = new PageFiles(folder, name, pageBytes);
            onDisk = new OnDisk(created, new BlockCache(pool, created.blockBytes(), this::readSpilled));
        }
        return onDisk;
    }

    /** Returns the memory of the page that has an offset. That page must not be spilled. */
    private MemorySegment pageAt(long offset) {
        return Objects.requireNonNull(page(offset >>> pageShift).memory);
    }

    /** Fills {@code target} with bytes that lie within one page. */
    private void copy(long offset, MemorySegment target) {
        if (isSpilled(offset)) {
            readSpilled(offset, target);
        } else if (!pageAt(offset).equals(UNUSED)) {
            MemorySegment.copy(pageAt(offset), offsetInPage(offset), target, 0, target.byteSize());
        }
    }

    private void readSpilled(long offset, MemorySegment target) {
        long number = offset >>> pageShift;
        try {
            onDisk().files.read(number, page(number).checksum, offsetInPage(offset), target);
        } catch (DamagedCopy | UncheckedIOException e) {
            String problem = String.valueOf(e.getMessage());
            onDamage.accept(problem);
            throw EngineException.unavailable(problem);
        }
    }

    /**
     * Returns a page with room for so many bytes at an offset. Most logs stay short, so the only page in memory begins
     * as a {@linkplain PagePool#scraps small one}.
     */
    private MemorySegment pageToWrite(long offset, int length) {
        if (offset >>> pageShift == endPage()) {
            boolean startsSmall = endPage() == firstInMemory && length <= scraps.pageBytes();
            MemorySegment memory = (startsSmall ? scraps : pool).take();
            Page added = addPage();
            added.memory = memory;
            added.scrap = startsSmall ? memory : null;
        }
        MemorySegment memory = pageAt(offset);
        return offsetInPage(offset) + length <= memory.byteSize() ? memory : outgrow(offset);
    }

    private MemorySegment outgrow(long offset) {
        MemorySegment whole = pool.take().fill((byte) 0).copyFrom(pageAt(offset));
        VarHandle.releaseFence();
        page(offset >>> pageShift).memory = whole;
        return whole;
    }

    private void free(Page page) {
        MemorySegment memory = Objects.requireNonNull(page.memory);
        MemorySegment scrap = page.scrap;
        boolean isScrap = memory.equals(scrap);
        page.memory = null;
        page.scrap = null;
        if (!isScrap && !memory.equals(UNUSED)) {
            pool.give(memory);
        }
        if (scrap != null) {
            scraps.give(scrap);
        }
    }

    private Page addPage() {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, Math.max(1, 2 * pageCount));
        }
        Page added = new Page();
        pages[pageCount++] = added;
        return added;
    }

    /** Removes pages at either end. */
    private void dropPages(long from, long to) {
        for (long number = Math.max(from, firstInMemory); number < to; number++) {
            free(page(number));
        }
        int gapEnd = (int) (to - firstPage);
        System.arraycopy(pages, gapEnd, pages, (int) (from - firstPage), pageCount - gapEnd);
        pageCount -= (int) (to - from);
    }

    private Page page(long number) {
        return pages[(int) (number - firstPage)];
    }

    private long endPage() {
        return firstPage + pageCount;
    }

    private int offsetInPage(long offset) {
        return (int) offset & (pageBytes - 1);
    }
}
