package dev.windlass.engine.page;

import dev.windlass.engine.EngineException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All of one node's pages. It takes memory from the system as it is needed, and keeps it, because touching memory for the
 * first time is what takes longest: up to two seconds for each gigabyte on a virtual machine. Any thread may use it.
 */
public final class PagePool {
    public static final int DEFAULT_PAGE_BYTES = 64 << 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MIN_CHUNK_PAGES = 16;
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    private static final int SCRAP_BYTES = DEFAULT_PAGE_BYTES / MIN_CHUNK_PAGES;

    private final int pageBytes;
    private final long capacityBytes;
    private final SegmentAllocator system;
    private final Deque<MemorySegment> free = new ArrayDeque<>();
    private final @Nullable PagePool parent;
    private final Consumer<String> onRefusal;
    /** For a pool of {@link #scraps}: the pool whose pages it cuts up. The next field lists those pages. */
    private @Nullable PagePool cutFrom;

    private final List<MemorySegment> cutPages = new ArrayList<>();
    private @Nullable PagePool scraps;
    private volatile long usedBytes;
    private volatile long reservedBytes;

    /**
     * Creates an empty pool.
     *
     * @param pageBytes a power of two
     * @param capacityBytes what the node may spend on pages. The pool does not refuse more, since a step that has begun
     *     cannot wait for memory. Those who let work in keep below it.
     * @param system gives memory that it has touched, and that lasts as long as the pool is used
     */
    public PagePool(int pageBytes, long capacityBytes, SegmentAllocator system) {
        this(pageBytes, capacityBytes, system, null, _ -> {});
    }

    private PagePool(
            int pageBytes,
            long capacityBytes,
            SegmentAllocator system,
            @Nullable PagePool parent,
            Consumer<String> onRefusal) {
        if (Integer.bitCount(pageBytes) != 1 || pageBytes < Long.BYTES) {
            throw new IllegalArgumentException("A page cannot have " + pageBytes + " bytes");
        }
        this.pageBytes = pageBytes;
        this.capacityBytes = capacityBytes;
        this.system = system;
        this.parent = parent;
        this.onRefusal = onRefusal;
    }

    /** Returns a pool that borrows this one's pages, so that its {@link #usedBytes} count only one user's. */
    public PagePool newAccount() {
        return newAccount(_ -> {});
    }

    /** Like {@link #newAccount()}. {@code onRefusal} is told before {@link #take} throws, since a job's code may be what catches that. */
    public PagePool newAccount(Consumer<String> onRefusal) {
        return new PagePool(pageBytes, capacityBytes, system, this, onRefusal);
    }

    /**
     * Returns a pool of far smaller pages, which it cuts from this one's. A partition has dozens of arrays that would each leave most of a page
     * empty.
     */
    public synchronized PagePool scraps() {
        if (pageBytes < DEFAULT_PAGE_BYTES) {
            return this;
        }
        if (scraps == null) {
            scraps = new PagePool(SCRAP_BYTES, capacityBytes, system);
            scraps.cutFrom = this;
        }
        return scraps;
    }

    public int pageBytes() {
        return pageBytes;
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** Returns what has been taken from the system, be it in use or not. */
    public long reservedBytes() {
        return reservedBytes;
    }

    /** Tells whether that many further bytes can be had without asking the system, or the capacity allows no more. */
    public boolean hasSpare(long bytes) {
        return reservedBytes >= Math.min(usedBytes + bytes, capacityBytes);
    }

    /** Takes a few more megabytes from the system, ahead of need. It holds up no other thread, and throws like {@link #take}. */
    public void reserveMore() {
        long chunkBytes = Math.max((long) MIN_CHUNK_PAGES * pageBytes, Math.min(reservedBytes, MAX_CHUNK_BYTES));
        MemorySegment chunk;
        try {
            chunk = cutFrom == null
                    ? system.allocate(chunkBytes, CACHE_LINE_BYTES).asSlice(0, chunkBytes)
                    : cutFrom.take();
        } catch (UncheckedIOException e) {
            throw EngineException.unavailable(
                    "The memory for state is used up, and scratch space cannot take more: " + e.getMessage());
        }
        synchronized (this) {
            for (long offset = 0; offset < chunk.byteSize(); offset += pageBytes) {
                free.addLast(chunk.asSlice(offset, pageBytes));
            }
            reservedBytes += chunk.byteSize();
            if (cutFrom != null) {
                cutPages.add(chunk);
            }
        }
    }

    /** Returns a page with arbitrary contents, or throws an {@link EngineException} if the system gives no more. */
    public MemorySegment take() {
        if (parent != null) {
            MemorySegment page;
            try {
                page = parent.take();
            } catch (EngineException e) {
                onRefusal.accept(String.valueOf(e.getMessage()));
                throw e;
            }
            synchronized (this) {
                usedBytes += pageBytes;
            }
            return page;
        }
        while (true) {
            synchronized (this) {
                MemorySegment page = free.pollFirst();
                if (page != null) {
                    usedBytes += pageBytes;
                    return page;
                }
            }
            reserveMore();
        }
    }

    /** Takes back a page, to which the caller keeps no reference. */
    public synchronized void give(MemorySegment page) {
        if (parent != null) {
            parent.give(page);
        } else {
            free.addFirst(page);
        }
        usedBytes -= pageBytes;
        if (cutFrom != null && usedBytes == 0) {
            // Empty this pool before giving the pages back. A job's stack may overflow in any call here, and no page
            // must then be in both pools.
            List<MemorySegment> whole = List.copyOf(cutPages);
            free.clear();
            cutPages.clear();
            reservedBytes = 0;
            whole.forEach(cutFrom::give);
        }
    }
}
