package dev.windlass.cluster;

import io.netty.buffer.PooledByteBufAllocator;

/** The buffers in which frames and ledger entries meet sockets and files. */
public final class DirectBuffers {
    /**
     * One arena for the whole node keeps the pool small, and its chunks in use. Netty's default allocator does not pool buffers of
     * our sizes on a small heap, so it would zero fresh memory for each.
     */
    public static final PooledByteBufAllocator POOL = new PooledByteBufAllocator(
            /* preferDirect= */ true,
            /* nHeapArena= */ 1,
            /* nDirectArena= */ 1,
            PooledByteBufAllocator.defaultPageSize(),
            PooledByteBufAllocator.defaultMaxOrder(),
            /* smallCacheSize= */ 0,
            /* normalCacheSize= */ 0,
            /* useCacheForAllThreads= */ false);

    private DirectBuffers() {}
}
