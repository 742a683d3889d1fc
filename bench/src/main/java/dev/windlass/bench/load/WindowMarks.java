package dev.windlass.bench.load;

import dev.windlass.bench.http.ClusterClient;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** The named writer of a sender that knows its plan: its mark is the start of the first window with a batch that has no verdict. */
final class WindowMarks {
    /** A new coordinator has to hear the mark again. */
    private static final long REPEAT_MILLIS = 200;

    private final ClusterClient cluster;
    private final Plan plan;
    private final String name = "bench-" + UUID.randomUUID();
    private final NavigableMap<Long, Integer> openBatchesByStartMs = new TreeMap<>();

    WindowMarks(ClusterClient cluster, Batches batches, Share share) {
        this.cluster = cluster;
        this.plan = batches.plan();
        for (Plan.Window window : plan.measured()) {
            int own = Math.ceilDiv(batches.count(window) - share.index(), share.of());
            if (own > 0) {
                openBatchesByStartMs.put(plan.startMs(window), own);
            }
        }
    }

    String name() {
        return name;
    }

    void register() throws InterruptedException {
        cluster.mark(name, plan.startMs(plan.measured().getFirst()));
    }

    /** Returns once every batch has its verdict, and the writer has ended. */
    void run() throws InterruptedException {
        for (long mark = nextMark(Long.MIN_VALUE); mark != Long.MAX_VALUE; mark = nextMark(mark)) {
            cluster.mark(name, mark);
        }
        cluster.endWriter(name);
    }

    synchronized void noteVerdict(Plan.Window window) {
        if (openBatchesByStartMs.computeIfPresent(plan.startMs(window), (_, open) -> open == 1 ? null : open - 1)
                == null) {
            notifyAll();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // Waking early only repeats a mark.
    private synchronized long nextMark(long last) throws InterruptedException {
        if (mark() == last) {
            wait(REPEAT_MILLIS);
        }
        return mark();
    }

    private long mark() {
        return openBatchesByStartMs.isEmpty() ? Long.MAX_VALUE : openBatchesByStartMs.firstKey();
    }
}
