package dev.windlass.engine.ingest;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Arrays;

/** How much of a window's input one partition takes into a pass: what fits in so many bytes, but at least so many records. */
public record PassSize(long bytes, long leastRecords) {
    public static final PassSize ALL = new PassSize(Long.MAX_VALUE, 0);

    /** A pass of components takes about 15 times its input in the heap, and the next is prepared meanwhile. */
    private static final int HEAP_PER_INPUT_BYTE = 64;

    public static PassSize exactly(long records) {
        return new PassSize(0, records);
    }

    /** Returns the size of a pass that finds some records waiting. It is larger if the window's passes would not do otherwise. */
    public static PassSize of(NodeContext node, int pass, long waitingRecords) {
        return new PassSize(bytesForPartition(node), Math.ceilDiv(waitingRecords, LoopContext.MAX_PASSES - pass));
    }

    /** Returns how much input one of this node's partitions can loop over. A job without passes has no limit. */
    public static long bytesForPartition(NodeContext node) {
        return bytesForNode(node) / ownedPartitions(node);
    }

    /** Returns how much input one of this node's partitions may prepare ahead, which is a pass's even for a job without passes. */
    public static long preparedBytes(NodeContext node) {
        return Math.min(bytesForNode(node), node.settings().memoryBytes() / HEAP_PER_INPUT_BYTE)
                / ownedPartitions(node);
    }

    /** Counts this node's partitions, as at least one. */
    static long ownedPartitions(NodeContext node) {
        return Math.max(
                1,
                Arrays.stream(node.view().plan().owners())
                        .filter(owner -> owner == node.id())
                        .count());
    }

    static long bytesForNode(NodeContext node) {
        return node.catalog().job().isIncremental()
                ? Math.min(node.tuning().passBytes(), node.settings().memoryBytes() / HEAP_PER_INPUT_BYTE)
                : Long.MAX_VALUE;
    }
}
