package dev.windlass.engine.page;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a {@link PageLog} that were last read from its files, so that neighbouring longs cost one read. It takes one
 * page once it is used, in which each block has one possible place. Any thread may use it.
 */
final class BlockCache {
    private static final long NO_BLOCK = -1;

    private final PagePool pool;
    private final Source source;
    private final int blockShift;
    private final long[] blockInPlace;
    private @Nullable MemorySegment memory;

    /** Where blocks come from. */
    @FunctionalInterface
    interface Source {
        void read(long offset, MemorySegment target);
    }

    BlockCache(PagePool pool, int blockBytes, Source source) {
        this.pool = pool;
        this.source = source;
        this.blockShift = Integer.numberOfTrailingZeros(blockBytes);
        this.blockInPlace = new long[pool.pageBytes() / blockBytes];
        Arrays.fill(blockInPlace, NO_BLOCK);
    }

    synchronized long getLong(long offset) {
        if (memory == null) {
            memory = pool.take();
        }
        long block = offset >>> blockShift;
        int place = (int) block & (blockInPlace.length - 1);
        if (blockInPlace[place] != block) {
            // Mark the slot as empty first, since a job's stack may overflow in the middle of the read.
            blockInPlace[place] = NO_BLOCK;
            source.read(block << blockShift, memory.asSlice((long) place << blockShift, 1L << blockShift));
            blockInPlace[place] = block;
        }
        return memory.get(JAVA_LONG_UNALIGNED, offset & (pool.pageBytes() - 1));
    }

    /** Forgets all blocks, and frees the page. */
    synchronized void clear() {
        Arrays.fill(blockInPlace, NO_BLOCK);
        if (memory != null) {
            pool.give(memory);
            memory = null;
        }
    }
}
