package dev.windlass.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.text.Sizes;
import java.lang.management.ManagementFactory;

/**
 * How one node's memory is divided. The heap holds input and messages, and the pages hold state. The rest is for the JVM's
 * code, classes, threads and collector, and for the buffers of sockets and ledgers.
 *
 * <p>A budget that cannot work is an {@link IllegalArgumentException} that names the step to take.
 *
 * @param totalBytes bounds the whole process, apart from the page cache
 */
public record MemoryBudget(long totalBytes, long heapBytes) {
    private static final long MIB = 1 << 20;

    public static final long MIN_BYTES = 384 * MIB;

    /**
     * The share of a machine's memory that a node takes by default. The rest is for the system, and for the page cache from which
     * images and ledgers are read.
     */
    private static final double USUAL_SHARE = 0.75;

    private static final double LARGEST_SHARE = 0.9;
    private static final long MIN_PAGE_BYTES = 32 * MIB;
    private static final long BASE_HEAP_BYTES = 48 * MIB;
    private static final long MAX_HEAP_BYTES = 8_192 * MIB;
    private static final int TOTAL_PER_HEAP_BYTE = 6;
    private static final long BASE_OVERHEAD_BYTES = 200 * MIB;
    private static final int HEAP_PER_OVERHEAD_BYTE = 8;
    private static final int TOTAL_PER_OVERHEAD_BYTE = 32;

    /**
     * The memory that a node needs for each core that it uses. Each core brings threads with stacks, buffers and
     * malloc arenas.
     */
    private static final long TOTAL_PER_CORE = 128 * MIB;

    /**
     * The heap that a node needs for each core that gets a partition. With less, passes are so small that a further partition's
     * fixed costs outweigh the core.
     */
    private static final long HEAP_PER_LOOP_CORE = 128 * MIB;

    /** The heap for the libraries' and the engine's own objects, and for what a voter keeps for a cluster of some dozen nodes. */
    private static final long FIXED_HEAP_BYTES = 24 * MIB;

    /** TLS has classes, code and buffers of its own, in the heap and outside it. */
    private static final long TLS_HEAP_BYTES = 16 * MIB;

    private static final long TLS_OVERHEAD_BYTES = 40 * MIB;

    /** A thread that serves a call takes about 200 KiB outside the heap, for its stack and its socket's buffers. */
    private static final long TOTAL_PER_CALL_THREAD = 6 * MIB;

    private static final int TOTAL_PER_CODE_BYTE = 16;
    private static final long MIN_CODE_BYTES = 36 * MIB;
    private static final long MAX_CODE_BYTES = 240 * MIB;

    public MemoryBudget {
        if (totalBytes < MIN_BYTES) {
            throw new IllegalArgumentException("A node needs --memory %s or more".formatted(Sizes.format(MIN_BYTES)));
        }
        long needed = totalFor(heapBytes, MIN_PAGE_BYTES);
        if (totalBytes < needed) {
            throw new IllegalArgumentException(heapLeavesNoRoom(heapBytes, "--memory " + Sizes.format(totalBytes))
                    + ", or give --memory " + Sizes.format(needed) + " or more.");
        }
    }

    /** Returns the size of this machine's memory, or its container's. */
    public static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** Returns what a command that runs a job in this process may spend on state, beside its heap. */
    public static long pageBytesBesideHeap() {
        return Math.max(
                MIN_PAGE_BYTES,
                pagesOf(
                        (long) (machineBytes() * LARGEST_SHARE),
                        Runtime.getRuntime().maxMemory()));
    }

    /** Returns how much of the memory available to it a node takes by default. */
    public static long usualTotal(long availableBytes) {
        return Math.max(MIN_BYTES, (long) (availableBytes * USUAL_SHARE) / MIB * MIB);
    }

    /** Refuses a machine or container that is smaller than any node, and would kill it later. */
    public static void requireSmallestFits(long machineBytes) {
        if (machineBytes < MIN_BYTES) {
            throw new IllegalArgumentException(
                    "This machine or container has %s of memory, and a node needs %s. Give it that or more."
                            .formatted(Sizes.format(machineBytes), Sizes.format(MIN_BYTES)));
        }
    }

    /** Returns the heap that suits a total. */
    public static long usualHeap(long totalBytes) {
        return Math.min(MAX_HEAP_BYTES, BASE_HEAP_BYTES + totalBytes / TOTAL_PER_HEAP_BYTE) / MIB * MIB;
    }

    /**
     * Returns the budget of a node that was given no total. A heap that its operator has chosen may have been sized to hold
     * the state, so the pages get at least half as much again.
     */
    public static MemoryBudget byDefault(long availableBytes, long heapBytes) {
        long usual = usualTotal(availableBytes);
        long pageBytes = Math.max(MIN_PAGE_BYTES, (heapBytes - usualHeap(usual) > 8 * MIB ? heapBytes / 2 : 0));
        return new MemoryBudget(Math.max(usual, totalFor(heapBytes, pageBytes)), heapBytes);
    }

    /** Refuses a default budget that has grown, for the sake of its heap, beyond the memory that there is. */
    public MemoryBudget requireHeapFits(long availableBytes) {
        if (totalBytes > Math.max(usualTotal(availableBytes), (long) (availableBytes * LARGEST_SHARE))) {
            throw new IllegalArgumentException(
                    heapLeavesNoRoom(heapBytes, "the " + Sizes.format(availableBytes) + " that a node has here") + ".");
        }
        return this;
    }

    public long pageBytes() {
        return pagesOf(totalBytes, heapBytes);
    }

    /**
     * Returns the memory for pages of state that is left after TLS has its share, or throws an
     * {@link IllegalArgumentException} if that is too little.
     */
    public long pageBytesWithTls() {
        if (pageBytes() < MIN_PAGE_BYTES + TLS_OVERHEAD_BYTES) {
            long needed =
                    Math.max(MIN_BYTES + TLS_OVERHEAD_BYTES, totalFor(heapBytes, MIN_PAGE_BYTES + TLS_OVERHEAD_BYTES));
            throw new IllegalArgumentException(
                    "With TLS a node needs --memory %s or more".formatted(Sizes.format(needed)));
        }
        return pageBytes() - TLS_OVERHEAD_BYTES;
    }

    private static long pagesOf(long totalBytes, long heapBytes) {
        return totalBytes
                - totalBytes / TOTAL_PER_OVERHEAD_BYTE
                - heapBytes
                - heapBytes / HEAP_PER_OVERHEAD_BYTE
                - BASE_OVERHEAD_BYTES;
    }

    /** Returns the part of a heap that the node's {@link MemoryAccount} shares out. */
    public static long accountedBytes(long heapBytes) {
        return Math.max(heapBytes / 2, heapBytes - FIXED_HEAP_BYTES);
    }

    /** Opens the account of this JVM's heap. */
    public MemoryAccount openAccount(boolean usesTls) {
        long regionBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("G1HeapRegionSize")
                .getValue());
        return new MemoryAccount(
                accountedBytes(heapBytes - (usesTls ? TLS_HEAP_BYTES : 0)), Math.max(1, regionBytes), new JvmHeap());
    }

    /** Returns the room for compiled code. Left alone, the JVM keeps code that it no longer runs until it has 240 MiB. */
    public long codeBytes() {
        return Math.clamp(totalBytes / TOTAL_PER_CODE_BYTE / MIB * MIB, MIN_CODE_BYTES, MAX_CODE_BYTES);
    }

    /** Returns how many calls the node can afford to serve on threads of their own. */
    public int callThreads() {
        return Math.toIntExact(totalBytes / TOTAL_PER_CALL_THREAD);
    }

    /** Returns how many of the cores the node can afford to use. */
    public int cores(int available) {
        return Math.clamp(totalBytes / TOTAL_PER_CORE, 1, available);
    }

    /** Returns how many of a node's cores should get a partition each: as many as its heap is enough for. */
    public static int loopCores(int available, long heapBytes) {
        return Math.clamp(heapBytes / HEAP_PER_LOOP_CORE, 1, available);
    }

    private static long totalFor(long heapBytes, long pageBytes) {
        long fixed = pageBytes + heapBytes + heapBytes / HEAP_PER_OVERHEAD_BYTE + BASE_OVERHEAD_BYTES;
        return Math.ceilDiv(fixed + fixed / (TOTAL_PER_OVERHEAD_BYTE - 1), MIB) * MIB;
    }

    private static String heapLeavesNoRoom(long heapBytes, String bound) {
        return ("State is kept outside the heap, and a heap of %s leaves it too little of %s."
                        + " Remove -Xms and -Xmx from WINDLASS_JAVA_OPTS")
                .formatted(Sizes.format(heapBytes), bound);
    }
}
