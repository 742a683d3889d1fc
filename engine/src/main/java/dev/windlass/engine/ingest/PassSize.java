package dev.windlass.engine.ingest;

import dev.windlass.api.LoopContext;
import dev.windlass.engine.protocol.NodeContext;
import java.util.Arrays;

/**
 * How much of a window's input one partition takes into a pass: what fits in so many bytes and so much {@linkplain #weightOf weight}, but at
 * least so many records.
 */
public record PassSize(long bytes, long weight, long leastRecords) {
    public static final PassSize ALL = new PassSize(Long.MAX_VALUE, 0);

    /** A pass of the components job takes about 15 times its input's size in the heap, and the next pass is prepared at the same time. */
    private static final int HEAP_PER_INPUT_BYTE = 64;

    /**
     * Only so many bytes of a record count in full toward the size of a pass. Further bytes, such as the text of ids, are only
     * carried along, and each takes a third as much heap.
     */
    private static final int COSTLY_RECORD_BYTES = 24;

    private static final int FURTHER_BYTES_PER_COSTLY_ONE = 3;

    public PassSize(long bytes, long leastRecords) {
        this(bytes, Long.MAX_VALUE, leastRecords);
    }

    public static PassSize exactly(long records) {
        return new PassSize(0, records);
    }

    /**
     * Returns the size of a pass that finds some records waiting, and may take a {@link #shareOf share} of the node's
     * room. It is made larger if the window would otherwise run out of passes.
     */
    public static PassSize of(NodeContext node, long share, int pass, long waitingRecords) {
        long bytes = node.catalog().job().isIncremental() ? node.tuning().passBytes() : Long.MAX_VALUE;
        return new PassSize(
                Math.max(bytes / ownedPartitions(node), share),
                share,
                Math.ceilDiv(waitingRecords, LoopContext.MAX_PASSES - pass));
    }

    /**
     * Returns the weight that each of a node's partitions may take, given what each has waiting. Requests fall on
     * partitions at random, so with equal shares the fullest partition of the cluster would set the number of passes.
     * Ordered records all fall on one partition.
     */
    public static long shareOf(NodeContext node, long[] waiting) {
        return level(bytesForNode(node), waiting);
    }

    /** Returns the highest bound on each of some amounts that keeps their sum within a total. */
    static long level(long total, long[] amounts) {
        long[] ascending = Arrays.stream(amounts).sorted().toArray();
        long left = total;
        int unserved = ascending.length;
        for (int next = 0; unserved > 1 && ascending[next] <= left / unserved; next++) {
            left -= ascending[next];
            unserved--;
        }
        return left / Math.max(1, unserved);
    }

    /** Returns what a record of so many bytes counts for in a pass. */
    static long weightOf(long recordBytes) {
        long further = Math.max(0, recordBytes - COSTLY_RECORD_BYTES);
        return recordBytes - further + further / FURTHER_BYTES_PER_COSTLY_ONE;
    }

    /** Returns how much input one of this node's partitions can always loop over. A job without passes has no limit. */
    static long bytesForPartition(NodeContext node) {
        return bytesForNode(node) / ownedPartitions(node);
    }

    /**
     * Returns how much input one of this node's partitions may prepare ahead, which is about one pass's worth, even for
     * a job without passes.
     */
    public static long preparedBytes(NodeContext node) {
        return Math.min(bytesForNode(node), node.settings().memoryBytes() / HEAP_PER_INPUT_BYTE)
                / ownedPartitions(node);
    }

    /** Counts this node's partitions, as at least one. */
    static long ownedPartitions(NodeContext node) {
        return Math.max(1, node.view().partitionsOf(node.id()));
    }

    static long bytesForNode(NodeContext node) {
        return node.catalog().job().isIncremental()
                ? Math.min(node.tuning().passBytes(), weightForNode(node))
                : Long.MAX_VALUE;
    }

    private static long weightForNode(NodeContext node) {
        return node.catalog().job().isIncremental()
                ? node.settings().memoryBytes() / HEAP_PER_INPUT_BYTE
                : Long.MAX_VALUE;
    }
}
