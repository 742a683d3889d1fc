package dev.windlass.bench.load;

import dev.windlass.bench.http.WriterCalls;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** The named writer of a sender that knows its plan: its mark is the start of the first window with a batch that has no verdict. */
public final class WindowMarks {
    /** A new coordinator has to hear the mark again. */
    private static final long REPEAT_MILLIS = 200;

    private final WriterCalls cluster;
    private final long firstStartMs;
    private final String name = "bench-" + UUID.randomUUID();
    private final NavigableMap<Long, Integer> openBatchesByStartMs = new TreeMap<>();

    /** Takes the number of the sender's batches in each window, by the window's start. */
    public WindowMarks(WriterCalls cluster, Map<Long, Integer> batchesByStartMs) {
        this.cluster = cluster;
        openBatchesByStartMs.putAll(batchesByStartMs);
        firstStartMs = openBatchesByStartMs.firstKey();
        openBatchesByStartMs.values().removeIf(batches -> batches == 0);
    }

    public String name() {
        return name;
    }

    public void register() throws InterruptedException {
        cluster.mark(name, firstStartMs);
    }

    /** Returns once every batch has its verdict, and the writer has ended. */
    public void run() throws InterruptedException {
        for (long mark = nextMark(Long.MIN_VALUE); mark != Long.MAX_VALUE; mark = nextMark(mark)) {
            cluster.mark(name, mark);
        }
        cluster.endWriter(name);
    }

    public synchronized void noteVerdict(long windowStartMs) {
        if (openBatchesByStartMs.computeIfPresent(windowStartMs, (_, open) -> open == 1 ? null : open - 1) == null) {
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
