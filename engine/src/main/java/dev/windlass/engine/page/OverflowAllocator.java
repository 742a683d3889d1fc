package dev.windlass.engine.page;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives memory up to a bound, and scratch space past it. A step that has begun cannot do without pages, and no forecast
 * knows how much state a job makes of its input. Scratch space is a mapped file, so a node with too much state gets
 * slow, but does not run out of memory.
 */
public final class OverflowAllocator implements SegmentAllocator {
    private final SegmentAllocator memory;
    private final AtomicLong leftBytes;
    private final SegmentAllocator overflow;

    public OverflowAllocator(SegmentAllocator memory, long boundBytes, SegmentAllocator overflow) {
        this.memory = memory;
        this.leftBytes = new AtomicLong(boundBytes);
        this.overflow = overflow;
    }

    /**
     * Allocates memory, or scratch space once the bound is reached. The last chunk of memory may end past the bound.
     * Throws an {@link UncheckedIOException} if the disk is full too.
     */
    @Override
    public MemorySegment allocate(long bytes, long alignment) {
        return (leftBytes.getAndAdd(-bytes) > 0 ? memory : overflow).allocate(bytes, alignment);
    }
}
