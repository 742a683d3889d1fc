package dev.windlass.engine.page;

import dev.windlass.engine.platform.Scratch;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives memory up to a bound, and scratch space past it. A step that has begun cannot do without pages, and no forecast knows how
 * much state a job makes of its input. Scratch space is page cache, so a node that has too much state is slow, and not too large.
 */
public final class OverflowAllocator implements SegmentAllocator {
    private final SegmentAllocator memory;
    private final AtomicLong leftBytes;
    private final Scratch.Region overflow;

    public OverflowAllocator(SegmentAllocator memory, long boundBytes, Scratch scratch) {
        this.memory = memory;
        this.leftBytes = new AtomicLong(boundBytes);
        this.overflow = scratch.open();
    }

    /** The last chunk of memory may end past the bound. Throws an {@link UncheckedIOException} if the disk is full too. */
    @Override
    public MemorySegment allocate(long bytes, long alignment) {
        if (leftBytes.getAndAdd(-bytes) > 0) {
            return memory.allocate(bytes, alignment);
        }
        synchronized (overflow) {
            return overflow.allocate(Math.toIntExact(bytes));
        }
    }
}
