package dev.windlass.engine.closing;

import dev.windlass.engine.closing.WindowCloser.Close;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * For how long each due window has waited for nothing but clients' retries. Waiting from before a window was due does
 * not count for it.
 */
final class RetryWaits {
    /** The most waits that are saved. Any number of windows may be due, and they are stored with every renewal of the lease. */
    private static final int MAX_SAVED = 128;

    /** A waiting time that counts for all open windows before {@code dueBelow}. */
    record Wait(long dueBelow, long millis) {}

    /** Each value is a waiting time that counts for all open windows whose number is below its key. */
    private final NavigableMap<Long, Long> millisByDueBelow = new TreeMap<>();

    void add(long dueBelow, long millis) {
        millisByDueBelow.merge(dueBelow, millis, Long::sum);
    }

    /** Returns the waits. If there are too many, neighbours are joined, and then count for all the windows of either. */
    List<Wait> save() {
        int joined = Math.max(1, Math.ceilDiv(millisByDueBelow.size(), MAX_SAVED));
        return millisByDueBelow.entrySet().stream()
                .map(wait -> new Wait(wait.getKey(), wait.getValue()))
                .gather(Gatherers.windowFixed(joined))
                .map(some -> new Wait(
                        some.getLast().dueBelow(),
                        some.stream().mapToLong(Wait::millis).sum()))
                .toList();
    }

    /** Returns a close for each run of the windows from {@code firstOpen} up to {@code below} that have waited equally long. */
    List<Close> closes(long firstOpen, long below, long clusterTime) {
        millisByDueBelow.headMap(firstOpen, true).clear();
        long waitedMillis =
                millisByDueBelow.values().stream().mapToLong(Long::longValue).sum();
        List<Close> closes = new ArrayList<>();
        for (var wait : millisByDueBelow.headMap(below, false).entrySet()) {
            closes.add(new Close(wait.getKey(), clusterTime, waitedMillis));
            waitedMillis -= wait.getValue();
        }
        closes.add(new Close(below, clusterTime, waitedMillis));
        return closes;
    }
}
