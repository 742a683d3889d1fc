package dev.windlass.api;

/**
 * What a loop may still use. A cluster sets room aside for its input, so this is for work that a job takes on by itself.
 *
 * @param memoryBytes by how much the tables of each partition may grow, as of the start of the pass
 * @param reservedBytes how much of that is the job's {@linkplain Finish#RESERVED_MEMORY reserve}
 * @param diskBytes like {@code memoryBytes}, for its archives, sets and old values, each counted once
 * @param heapBytes about how much loop state this partition may hold beside that for its input
 * @param nodeHeapBytes the same for all partitions of its node together, for work that only one of them has
 * @param supersteps how many more the limit allows
 * @param spareSupersteps about how many more would delay no window much, by what they have lately cost. At the entry all partitions have the same.
 * @param isClosed whether the wall clock has closed this window, so that any further superstep delays it
 * @param isBehind whether the wall clock has closed a later window, which waits for this pass
 * @param partitionsPerThread how many partitions of its node take turns on one thread, so that their times add up
 * @param retry whether an earlier attempt at this window has failed. All partitions have the same.
 * @param awaitsHandover whether partitions will move once no {@linkplain Finish#WORK_UNDER_WAY work is under way}, so that the job should end what it has and begin none. All partitions have the same.
 * @param barrierMillis what a superstep without work has lately taken, and so what one fewer would save. All partitions have the same.
 */
public record Headroom(
        long memoryBytes,
        long reservedBytes,
        long diskBytes,
        long heapBytes,
        long nodeHeapBytes,
        int supersteps,
        int spareSupersteps,
        boolean isClosed,
        boolean isBehind,
        int partitionsPerThread,
        Retry retry,
        boolean awaitsHandover,
        int barrierMillis) {
    /** Returns the memory for all work but that which the job has made its reserve for. */
    public long unreservedBytes() {
        return memoryBytes - reservedBytes;
    }
}
