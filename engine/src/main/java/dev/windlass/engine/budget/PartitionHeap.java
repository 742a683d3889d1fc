package dev.windlass.engine.budget;

/** The heap that each loaded copy of a partition takes however little it holds, for the objects of its hundred or so tables and archives. */
public final class PartitionHeap {
    private static final long BYTES_PER_COPY = 240 << 10;

    /** All copies together may take half of the heap. */
    private static final int HEAP_PER_BYTE = 2;

    /** The smallest heap with which a node starts holds this many copies. */
    private static final int LEAST_COPIES = 200;

    private PartitionHeap() {}

    /** Returns how much of their part of a node's heap so many copies fill. */
    public static Room roomOf(int node, int copies, long heapBytes) {
        return new Room(
                Resource.MEMORY,
                node,
                copies * BYTES_PER_COPY,
                Math.max(LEAST_COPIES * BYTES_PER_COPY, heapBytes / HEAP_PER_BYTE));
    }
}
