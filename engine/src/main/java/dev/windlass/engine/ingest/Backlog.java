package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** One partition's accepted input that is not published yet, by window. */
public final class Backlog {
    /** About what a batch takes in the heap, besides its rows. */
    private static final int BATCH_OVERHEAD_BYTES = 100;

    private final NavigableMap<Long, WindowInput> windows = new TreeMap<>();
    private long bytes;

    void add(long window, Rows rows) {
        WindowInput input = windows.computeIfAbsent(window, _ -> new WindowInput());
        long added = BATCH_OVERHEAD_BYTES + rows.encodedBytes();
        input.batches.add(rows);
        input.records += rows.size();
        input.bytes += added;
        bytes += added;
    }

    void dropThrough(long window) {
        SortedMap<Long, WindowInput> published = windows.headMap(window, true);
        published.values().forEach(input -> bytes -= input.bytes);
        published.clear();
    }

    /** Returns a window's batches so far, in the order of the log. */
    public List<Rows> batches(long window) {
        WindowInput input = windows.get(window);
        return input == null ? List.of() : List.copyOf(input.batches);
    }

    public long records(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : input.records;
    }

    /** Returns the first windows before the given one, as many as a batch can hold. */
    public List<WindowCount> waitingBelow(long window) {
        return windows.headMap(window).entrySet().stream()
                .limit(Batch.MAX_WINDOWS)
                .map(entry -> new WindowCount(entry.getKey(), entry.getValue().records))
                .toList();
    }

    long firstWindow() {
        return windows.isEmpty() ? Long.MAX_VALUE : windows.firstKey();
    }

    long bytes() {
        return bytes;
    }

    private static final class WindowInput {
        final List<Rows> batches = new ArrayList<>();
        long records;
        long bytes;
    }
}
