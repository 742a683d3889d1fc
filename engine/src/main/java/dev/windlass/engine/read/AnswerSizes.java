package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reserves memory for a query's answers before they are asked for, by the size of its recent ones. Only a job knows how
 * large they can be. Counting them as they arrive keeps a node safe, but if that were all, a crowd of large reads would
 * each be refused halfway, and hardly any would end. Any thread may use this, but only a fiber may wait.
 */
public final class AnswerSizes {
    /** An answer is in memory twice: as rows, and as a frame or as what a reader makes of it. */
    private static final int COPIES = 2;

    /**
     * The estimate shrinks by this factor with each smaller answer, so one large answer is remembered for some hundred
     * small ones.
     */
    private static final double KEPT_SHARE = 0.98;

    private final Fibers fibers;
    private final MemoryAccount account;
    private final Map<String, Double> bytesPerAskedRow = new ConcurrentHashMap<>();

    public AnswerSizes(NodeContext node) {
        this.fibers = node.fibers();
        this.account = node.memory();
    }

    /** Waits a little for room for the answers to some requests, or throws. */
    public void awaitRoom(CallMemory memory, String query, List<PartitionRows> requests) {
        memory.awaitRoom(
                (long) (bytesPerAskedRow.getOrDefault(query, 0.0) * rowsOf(requests)),
                fibers,
                MemoryAccount.WAIT_MILLIS);
    }

    /**
     * Updates the estimate from some answers, even ones that will be dropped, and returns the memory to count for them.
     */
    public long measure(String query, List<PartitionRows> requests, List<Rows> answers) {
        long bytes = COPIES * account.sizeOf(answers);
        bytesPerAskedRow.merge(
                query,
                (double) bytes / Math.max(1, rowsOf(requests)),
                (before, now) -> Math.max(now, KEPT_SHARE * before));
        return bytes;
    }

    private static long rowsOf(List<PartitionRows> requests) {
        return requests.stream().mapToLong(request -> request.rows().size()).sum();
    }
}
