package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A growable array of longs, ints or bytes that stays in memory. Elements are zero until they are set. One thread at a
 * time changes it. Others may read elements meanwhile, since growing it frees no memory that they may be reading.
 *
 * <p>Single elements are reached by their addresses where the JVM allows that. Going through a page's segment takes twice the instructions, so
 * only half as many cache misses overlap. The offset is checked either way.
 */
public final class PageArray implements AutoCloseable {
    private static final MemorySegment[] NO_PAGES = {};
    private static final long[] NO_ADDRESSES = {};
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /**
     * Whether elements are reached by raw addresses. Without native access, as in a job's own tests, that would make
     * the JVM print a warning.
     */
    private static final boolean BY_ADDRESS = PageArray.class.getModule().isNativeAccessEnabled();

    @SuppressWarnings("restricted") // The pool's memory outlasts every array that has pages.
    private static final MemorySegment ALL_MEMORY =
            BY_ADDRESS ? MemorySegment.NULL.reinterpret(Long.MAX_VALUE) : MemorySegment.NULL;

    private final PagePool pool;
    private final int pageShift;
    private final int offsetMask;
    private MemorySegment[] pages = NO_PAGES;
    private long[] addresses = NO_ADDRESSES;
    private int pageCount;
    private long capacityBytes;

    /** The pool from which the array's first piece of memory comes. */
    private final PagePool firstPool;

    /**
     * The array's first piece of memory. If it is less than a page it may be outgrown, and is then kept until the array
     * is closed. A reader that is still in it gets an element's value at the move, as if it had read a moment earlier.
     */
    private @Nullable MemorySegment first;

    public PageArray(PagePool pool) {
        this(pool, pool);
    }

    private PageArray(PagePool pool, PagePool firstPool) {
        this.pool = pool;
        this.firstPool = firstPool;
        this.pageShift = Integer.numberOfTrailingZeros(pool.pageBytes());
        this.offsetMask = pool.pageBytes() - 1;
    }

    /**
     * Returns an array that takes only a {@linkplain PagePool#scraps small page} while that is enough. Growing it may
     * change its {@linkplain #place places}.
     */
    public static PageArray startingSmall(PagePool pool) {
        return new PageArray(pool, pool.scraps());
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    /** Makes the array at least this long. */
    public void reserve(long bytes) {
        while (capacityBytes < bytes) {
            if (pageCount == 0) {
                addPage(firstPool);
            } else if (capacityBytes < pageBytes()) {
                moveToAPage();
            } else {
                addPage(pool);
            }
        }
    }

    /**
     * Like {@link #reserve}, but closes the array if a page is refused. It is for a new array, which nobody else would
     * close.
     */
    public void reserveOrClose(long bytes) {
        try {
            reserve(bytes);
        } catch (EngineException refusal) {
            close();
            throw refusal;
        }
    }

    public long getLong(long index) {
        long offset = index * Long.BYTES;
        return memoryAt(offset).get(JAVA_LONG_UNALIGNED, positionOf(offset));
    }

    public void setLong(long index, long value) {
        long offset = index * Long.BYTES;
        memoryAt(offset).set(JAVA_LONG_UNALIGNED, positionOf(offset), value);
    }

    /**
     * Returns the <em>place</em> of a byte, which spares finding its page again. Adding to a place gives that of a later byte of the same
     * page. Nothing checks that, nor that the array still has the page.
     */
    public long place(long offset) {
        return BY_ADDRESS ? positionOf(offset) : offset;
    }

    public long getLongAt(long place) {
        return BY_ADDRESS ? ALL_MEMORY.get(JAVA_LONG_UNALIGNED, place) : getLong(place / Long.BYTES);
    }

    public void setLongAt(long place, long value) {
        if (BY_ADDRESS) {
            ALL_MEMORY.set(JAVA_LONG_UNALIGNED, place, value);
        } else {
            setLong(place / Long.BYTES, value);
        }
    }

    /** Loads the first {@code count} of some places into the cache, and returns a value that depends on them. */
    public long touch(long[] places, int count) {
        long sum = 0;
        for (int at = 0; at < count; at++) {
            sum += getLongAt(places[at]);
        }
        return sum;
    }

    /** Returns an element, or zero if it is beyond the array's end. */
    public long getLongOrZero(long index) {
        boolean isThere = index * Long.BYTES < capacityBytes();
        VarHandle.acquireFence();
        return isThere ? getLong(index) : 0;
    }

    /** Sets the elements from an index on to all fields of some rows. */
    public void setLongs(long index, Rows source) {
        for (int row = 0; row < source.size(); row++) {
            for (int field = 0; field < source.width(); field++) {
                setLong(index + (long) row * source.width() + field, source.get(row, field));
            }
        }
    }

    /** Sets the elements from an index on to the first {@code count} of an array. */
    public void setLongs(long index, long[] source, int count) {
        for (int done = 0; done < count; ) {
            long offset = (index + done) * Long.BYTES;
            int start = (int) offset & offsetMask;
            int part = Math.min(count - done, (offsetMask + 1 - start) / Long.BYTES);
            MemorySegment.copy(source, done, pageAt(offset), JAVA_LONG_UNALIGNED, start, part);
            done += part;
        }
    }

    public int getInt(long index) {
        long offset = index * Integer.BYTES;
        return memoryAt(offset).get(JAVA_INT_UNALIGNED, positionOf(offset));
    }

    public void setInt(long index, int value) {
        long offset = index * Integer.BYTES;
        memoryAt(offset).set(JAVA_INT_UNALIGNED, positionOf(offset), value);
    }

    /**
     * Replaces each of the first {@code count} of some indexes by its element. They are first turned into addresses, since the fewer
     * instructions lie between two cache misses, the more of them overlap.
     */
    public void gather(long[] indexes, int count) {
        for (int at = 0; at < count; at++) {
            indexes[at] = place(indexes[at] * Long.BYTES);
        }
        for (int at = 0; at < count; at++) {
            indexes[at] = getLongAt(indexes[at]);
        }
    }

    public int pageBytes() {
        return offsetMask + 1;
    }

    /** Copies {@code count} elements from an index on to the start of an array. */
    public void getLongs(long index, long[] target, int count) {
        for (int done = 0; done < count; ) {
            long offset = (index + done) * Long.BYTES;
            int start = (int) offset & offsetMask;
            int part = Math.min(count - done, (offsetMask + 1 - start) / Long.BYTES);
            MemorySegment.copy(pageAt(offset), JAVA_LONG_UNALIGNED, start, target, done, part);
            done += part;
        }
    }

    /** Like {@link #getLongs}, for every {@code stride}th element. */
    public void getEvery(int stride, long index, long[] target, int count) {
        long step = (long) stride * Long.BYTES;
        for (int done = 0; done < count; ) {
            long offset = index * Long.BYTES + done * step;
            int end = (int) Math.min(count, done + Math.ceilDiv(pageBytes() - (offset & offsetMask), step));
            for (long place = place(offset); done < end; done++, place += step) {
                target[done] = getLongAt(place);
            }
        }
    }

    public byte getByte(long offset) {
        return memoryAt(offset).get(JAVA_BYTE, positionOf(offset));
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
        long differences = 0;
        if (length >= Long.BYTES && (offset & offsetMask) + length <= pageBytes()) {
            MemorySegment memory = memoryAt(offset);
            long position = positionOf(offset);
            for (int done = 0; done < length; done += Long.BYTES) {
                int at = Math.min(done, length - Long.BYTES);
                differences |=
                        memory.get(JAVA_LONG_UNALIGNED, position + at) ^ (long) WORDS.get(other, otherOffset + at);
            }
        } else {
            for (int at = 0; at < length; at++) {
                differences |= getByte(offset + at) ^ other[otherOffset + at];
            }
        }
        return differences == 0;
    }

    public void setBytes(long offset, byte[] source, int sourceOffset, int length) {
        for (int done = 0; done < length; ) {
            int start = (int) (offset + done) & offsetMask;
            int part = Math.min(length - done, offsetMask + 1 - start);
            MemorySegment.copy(source, sourceOffset + done, pageAt(offset + done), JAVA_BYTE, start, part);
            done += part;
        }
    }

    /** Gives back the pages that so many bytes do not need, apart from the first. Nobody may be reading those. */
    public void shrink(long bytes) {
        while (pageCount > 1 && capacityBytes() - pageBytes() >= bytes) {
            capacityBytes = (long) --pageCount << pageShift;
            pool.give(pages[pageCount]);
        }
    }

    /** Gives all pages back, which leaves the array empty. */
    @Override
    public void close() {
        MemorySegment[] freed = Arrays.copyOf(pages, pageCount);
        MemorySegment freedFirst = first;
        boolean hasMoved = firstIsOutgrown();
        pageCount = 0;
        capacityBytes = 0;
        first = null;
        pages = NO_PAGES;
        addresses = NO_ADDRESSES;
        for (int page = freed.length - 1; page >= (hasMoved ? 0 : 1); page--) {
            pool.give(freed[page]);
        }
        if (freedFirst != null) {
            firstPool.give(freedFirst);
        }
    }

    private boolean firstIsOutgrown() {
        return first != null && first.byteSize() < pages[0].byteSize();
    }

    /**
     * Moves a small array into a whole page, which readers see only once it is filled. No call comes between setting
     * the page and its address, since a job's stack may overflow in any call.
     */
    private void moveToAPage() {
        MemorySegment page = pool.take().fill((byte) 0).copyFrom(pages[0]);
        long address = page.address();
        VarHandle.releaseFence();
        pages[0] = page;
        addresses[0] = address;
        VarHandle.releaseFence();
        capacityBytes = offsetMask + 1L;
    }

    /** Adds a page of zeros. Other threads see it only once it is filled. */
    private void addPage(PagePool from) {
        if (pageCount == pages.length) {
            MemorySegment[] longer = Arrays.copyOf(pages, Math.max(1, 2 * pageCount));
            long[] moreAddresses = Arrays.copyOf(addresses, longer.length);
            VarHandle.releaseFence();
            pages = longer;
            addresses = moreAddresses;
        }
        pages[pageCount] = from.take().fill((byte) 0);
        addresses[pageCount] = pages[pageCount].address();
        long addedBytes = from.pageBytes();
        VarHandle.releaseFence();
        if (pageCount++ == 0) {
            first = pages[0];
        }
        capacityBytes += addedBytes;
    }

    private MemorySegment memoryAt(long offset) {
        return BY_ADDRESS ? ALL_MEMORY : pageAt(offset);
    }

    /** Returns where an offset is in {@link #memoryAt}. */
    private long positionOf(long offset) {
        long start = BY_ADDRESS ? addresses[(int) (Objects.checkIndex(offset, capacityBytes) >>> pageShift)] : 0;
        return start + (offset & offsetMask);
    }

    private MemorySegment pageAt(long offset) {
        return pages[(int) (offset >>> pageShift)];
    }
}
