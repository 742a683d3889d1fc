package dev.windlass.cluster.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandle;

/**
 * Memory that lasts as long as the process, on huge pages where Linux has them. Tables are read at random, so on small
 * pages nearly every read would also miss the TLB.
 *
 * <p>The JDK's allocator will not do: it touches memory before anyone could ask for huge pages.
 */
@SuppressWarnings("restricted") // The memory is never freed, so it cannot be used too late.
final class HugePages implements SegmentAllocator {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    /**
     * How much is allocated at once. It costs only addresses until it is touched, while malloc's header before each
     * allocation may cost a whole huge page.
     */
    private static final long RESERVATION_BYTES = 256 << 20;

    private final MethodHandle alignedAlloc =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private final MethodHandle madvise =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private MemorySegment untouched = MemorySegment.NULL;

    private HugePages() {}

    static SegmentAllocator orPlain() {
        return System.getProperty("os.name").equals("Linux") ? new HugePages() : Arena.global();
    }

    @Override
    public MemorySegment allocate(long bytes, long alignment) {
        if (bytes % HUGE_PAGE_BYTES != 0) {
            return Arena.global().allocate(bytes, alignment);
        }
        return slice(bytes).fill((byte) 0);
    }

    private synchronized MemorySegment slice(long bytes) {
        if (untouched.byteSize() < bytes) {
            untouched = reserve(Math.max(bytes, RESERVATION_BYTES));
        }
        MemorySegment slice = untouched.asSlice(0, bytes);
        untouched = untouched.asSlice(bytes);
        return slice;
    }

    private MemorySegment reserve(long bytes) {
        MemorySegment memory;
        try {
            memory = (MemorySegment) alignedAlloc.invokeExact(HUGE_PAGE_BYTES, bytes);
            // Without huge pages this fails, and the memory still works.
            var _ = (int) madvise.invokeExact(memory, bytes, MADV_HUGEPAGE);
        } catch (Throwable e) {
            throw new LinkageError("A native function cannot throw", e);
        }
        if (memory.equals(MemorySegment.NULL)) {
            throw new OutOfMemoryError("The system has no more memory for pages");
        }
        return memory.reinterpret(bytes);
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
