package dev.windlass.engine.coordinator;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.Limit;
import dev.windlass.engine.protocol.NodeContext;

/**
 * The coordinator's bounds on a batch. They keep it to a few loops, since its first window is published only with its last. So a
 * batch grows with the number of windows that share a loop. What their input takes of a heap is for each node to
 * {@linkplain dev.windlass.engine.ingest.BatchRoom bound}.
 */
final class BatchSize {
    private static final int GROWTH = 4;

    /**
     * The most loops in a batch while the job has work of its own. A batch's changes wait in the heap, and their size then cannot
     * be told from its records.
     */
    private static final int MAX_AWAKE_LOOPS = 8;

    /**
     * If windows may share a loop, a batch may hold this many times the usual records for each node. Such a loop costs mostly its
     * barriers, and this much keeps a node busy for well under a second.
     */
    private static final int SHARED_BATCHES_PER_MEMBER = 4;

    /** Windows that have lately shared loops get a batch of this many loops, whatever their records. A batch's end costs about one. */
    private static final int SHARED_LOOPS = 3;

    private final JobPlan job;
    private final long records;
    private final int maxWindows;

    /**
     * The most windows in the next batch. It starts at one, so that after a failure the window at fault runs alone, and
     * its loop can be saved part-way.
     */
    private int windows = 1;

    /** How many windows shared the average loop of the last batch that had several. */
    private int windowsPerLoop = 1;

    BatchSize(NodeContext node, int maxWindows) {
        this.job = node.catalog().job();
        this.records = node.tuning().limit(Limit.BATCH_RECORDS);
        this.maxWindows = maxWindows;
    }

    void goOnFrom(BatchSize earlier) {
        windows = earlier.windows;
        windowsPerLoop = earlier.windowsPerLoop;
    }

    void notePublished() {
        windows = Math.min(maxWindows, windows * GROWTH);
    }

    void noteEnd(int windowsRun, int loops) {
        if (windowsRun > 1) {
            windowsPerLoop = Math.ceilDiv(windowsRun, loops);
        }
    }

    int maxWindows(boolean hasOwnWork) {
        return hasOwnWork ? Math.min(windows, Math.max(MAX_AWAKE_LOOPS, sharedWindows())) : windows;
    }

    /** Tells whether a batch takes no further window, so that a large window is not kept waiting for its successors. */
    boolean isFull(int takenWindows, long takenRecords, int members, int halvings) {
        return takenWindows >= sharedWindows() >> halvings && takenRecords >= Math.max(1, records(members) >> halvings);
    }

    private int sharedWindows() {
        return windowsPerLoop > 1 ? SHARED_LOOPS * windowsPerLoop : 0;
    }

    /** Windows that share a loop, or loop side by side, also share their barriers, which cost more the more nodes there are. */
    private long records(int members) {
        if (job.sharesLoops()) {
            return records * SHARED_BATCHES_PER_MEMBER * members;
        }
        return job.overlapsWindows() ? records * members : records;
    }
}
