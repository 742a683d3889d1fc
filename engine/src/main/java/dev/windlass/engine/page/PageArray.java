package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.windlass.api.Rows;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A growable array of longs, ints or bytes that stays in memory. Elements are zero until they are set. One thread at a
 * time changes it. Others may read elements meanwhile, since growing it moves none.
 */
public final class PageArray implements AutoCloseable {
    private static final MemorySegment[] NO_PAGES = {};

    private final PagePool pool;
    private final int pageShift;
    private final int offsetMask;
    private MemorySegment[] pages = NO_PAGES;
    private int pageCount;

    public PageArray(PagePool pool) {
        this.pool = pool;
        this.pageShift = Integer.numberOfTrailingZeros(pool.pageBytes());
        this.offsetMask = pool.pageBytes() - 1;
    }

    public long capacityBytes() {
        return (long) pageCount << pageShift;
    }

    /** Makes the array at least this long. */
    public void reserve(long bytes) {
        while (capacityBytes() < bytes) {
            addPage();
        }
    }

    public long getLong(long index) {
        long offset = index * Long.BYTES;
        return pageAt(offset).get(JAVA_LONG_UNALIGNED, offset & offsetMask);
    }

    public void setLong(long index, long value) {
        long offset = index * Long.BYTES;
        pageAt(offset).set(JAVA_LONG_UNALIGNED, offset & offsetMask, value);
    }

    /** Sets the elements from an index on to all fields of some rows, which saves finding the page for each. */
    public void setLongs(long index, Rows source) {
        int width = source.width();
        long offset = index * Long.BYTES;
        for (int row = 0; row < source.size(); ) {
            MemorySegment page = pageAt(offset);
            long start = offset & offsetMask;
            int fitting = (int) Math.min(source.size() - row, (page.byteSize() - start) / Long.BYTES / width);
            for (int field = 0; field < width; field++) {
                for (int done = 0; done < fitting; done++) {
                    page.set(
                            JAVA_LONG_UNALIGNED,
                            start + ((long) done * width + field) * Long.BYTES,
                            source.get(row + done, field));
                }
                if (fitting == 0) {
                    setLong(offset / Long.BYTES + field, source.get(row, field));
                }
            }
            row += Math.max(1, fitting);
            offset += (long) Math.max(1, fitting) * width * Long.BYTES;
        }
    }

    public int getInt(long index) {
        long offset = index * Integer.BYTES;
        return pageAt(offset).get(JAVA_INT_UNALIGNED, offset & offsetMask);
    }

    /** Takes an element beyond the array's end for zero. */
    public int getIntOrZero(long index) {
        boolean isThere = index * Integer.BYTES < capacityBytes();
        VarHandle.acquireFence();
        return isThere ? getInt(index) : 0;
    }

    public void setInt(long index, int value) {
        long offset = index * Integer.BYTES;
        pageAt(offset).set(JAVA_INT_UNALIGNED, offset & offsetMask, value);
    }

    public int pageBytes() {
        return offsetMask + 1;
    }

    /** Fills {@code target} with the elements from an index on, which must lie in one page. */
    public void getInts(long index, int[] target) {
        long offset = index * Integer.BYTES;
        MemorySegment.copy(pageAt(offset), JAVA_INT_UNALIGNED, offset & offsetMask, target, 0, target.length);
    }

    /** The opposite of {@link #getInts}. */
    public void setInts(long index, int[] source) {
        long offset = index * Integer.BYTES;
        MemorySegment.copy(source, 0, pageAt(offset), JAVA_INT_UNALIGNED, offset & offsetMask, source.length);
    }

    public byte getByte(long offset) {
        return pageAt(offset).get(JAVA_BYTE, offset & offsetMask);
    }

    public void getBytes(long offset, byte[] target, int targetOffset, int length) {
        for (int done = 0; done < length; ) {
            int start = (int) (offset + done) & offsetMask;
            int part = Math.min(length - done, offsetMask + 1 - start);
            MemorySegment.copy(pageAt(offset + done), JAVA_BYTE, start, target, targetOffset + done, part);
            done += part;
        }
    }

    /** Tells whether the bytes at an offset are the same as some of an array. */
    public boolean matches(long offset, byte[] other, int otherOffset, int length) {
        MemorySegment wanted = MemorySegment.ofArray(other);
        for (int done = 0; done < length; ) {
            int start = (int) (offset + done) & offsetMask;
            int part = Math.min(length - done, offsetMask + 1 - start);
            int from = otherOffset + done;
            if (MemorySegment.mismatch(pageAt(offset + done), start, start + part, wanted, from, from + part) >= 0) {
                return false;
            }
            done += part;
        }
        return true;
    }

    public void setBytes(long offset, byte[] source, int sourceOffset, int length) {
        for (int done = 0; done < length; ) {
            int start = (int) (offset + done) & offsetMask;
            int part = Math.min(length - done, offsetMask + 1 - start);
            MemorySegment.copy(source, sourceOffset + done, pageAt(offset + done), JAVA_BYTE, start, part);
            done += part;
        }
    }

    /** Gives all pages back, which leaves the array empty. */
    @Override
    public void close() {
        MemorySegment[] freed = Arrays.copyOf(pages, pageCount);
        pages = NO_PAGES;
        pageCount = 0;
        for (int page = freed.length - 1; page >= 0; page--) {
            pool.give(freed[page]);
        }
    }

    /** A reader finds the page only once it is filled. */
    private void addPage() {
        if (pageCount == pages.length) {
            MemorySegment[] longer = Arrays.copyOf(pages, Math.max(1, 2 * pageCount));
            VarHandle.releaseFence();
            pages = longer;
        }
        pages[pageCount] = pool.take().fill((byte) 0);
        VarHandle.releaseFence();
        pageCount++;
    }

    private MemorySegment pageAt(long offset) {
        return pages[(int) (offset >>> pageShift)];
    }
}
