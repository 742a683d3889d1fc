package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One partition's accepted input that is not published yet. It answers for its first windows, as many as a batch can hold.
 * Later ones may still be in bundles.
 */
public final class Backlog {
    /** About what a part takes in the heap, besides its rows. */
    private static final int PART_OVERHEAD_BYTES = 130;

    /** About what a window takes in the heap besides its parts, here and in the journal's index. */
    private static final int WINDOW_OVERHEAD_BYTES = 320;

    private final EngineSettings settings;
    private final NavigableMap<Long, WindowInput> windows = new TreeMap<>();
    private final Queue<Entry> bundles =
            new PriorityQueue<>(Comparator.comparingLong(entry -> entry.part().firstWindow()));
    private long droppedThrough = Long.MIN_VALUE;
    private long lastWindow = Long.MIN_VALUE;
    private long entered;
    private long bytes;

    /** {@code order} is the part's place in the log. */
    private record Entry(long order, Part part) {}

    Backlog(EngineSettings settings) {
        this.settings = settings;
    }

    /** Returns the most that some parts will take here. */
    static long bytesOf(List<Part> parts) {
        return parts.stream()
                .mapToLong(part -> WINDOW_OVERHEAD_BYTES + bytesOf(part))
                .sum();
    }

    void add(List<Part> parts) {
        parts.forEach(part -> enter(new Entry(entered++, part)));
        unbundleFirstWindows();
    }

    void dropThrough(long window) {
        if (window > droppedThrough) {
            droppedThrough = window;
            SortedMap<Long, WindowInput> published = windows.headMap(window, true);
            published.values().forEach(input -> bytes -= input.bytes);
            published.clear();
            unbundleFirstWindows();
        }
    }

    /** Returns a window's batches so far, in the order of the log. */
    public List<Rows> batches(long window) {
        WindowInput input = windows.get(window);
        return input == null
                ? List.of()
                : input.entries.stream().map(entry -> entry.part().rows()).toList();
    }

    public long records(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : input.records;
    }

    /** Returns the first windows before the given one, as many as a batch can hold. */
    public List<WindowCount> waitingBelow(long window) {
        return counts(windows.headMap(window), Batch.MAX_WINDOWS);
    }

    /** Returns the first windows, no more than a batch can hold. */
    public List<WindowCount> first(int count) {
        return counts(windows, count);
    }

    /** Returns the latest window that has had input here. */
    public long lastWindow() {
        return lastWindow;
    }

    long firstWindow() {
        return windows.isEmpty() ? Long.MAX_VALUE : windows.firstKey();
    }

    long bytes() {
        return bytes;
    }

    long bytes(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : input.bytes;
    }

    private void enter(Entry entry) {
        Part part = entry.part();
        if (part.lastWindow() <= droppedThrough) {
            return;
        }
        lastWindow = Math.max(lastWindow, part.lastWindow());
        if (part.isBundle()) {
            bundles.add(entry);
            bytes += bytesOf(List.of(part));
            return;
        }
        WindowInput input = windows.computeIfAbsent(part.firstWindow(), _ -> new WindowInput());
        long added = bytesOf(part) + (input.entries.isEmpty() ? WINDOW_OVERHEAD_BYTES : 0);
        int place = input.entries.size();
        while (place > 0 && input.entries.get(place - 1).order() > entry.order()) {
            place--;
        }
        input.entries.add(place, entry);
        input.records += part.rows().size();
        input.bytes += added;
        bytes += added;
    }

    private void unbundleFirstWindows() {
        while (!bundles.isEmpty()
                && waitingBelow(bundles.element().part().firstWindow()).size() < Batch.MAX_WINDOWS) {
            Entry bundle = bundles.remove();
            bytes -= bytesOf(List.of(bundle.part()));
            bundle.part().unbundle(settings).forEach(part -> enter(new Entry(bundle.order(), part)));
        }
    }

    /** Does not use a stream, which would count all entries of a part of a map first. */
    private static List<WindowCount> counts(Map<Long, WindowInput> some, int limit) {
        List<WindowCount> counts = new ArrayList<>();
        for (Map.Entry<Long, WindowInput> entry : some.entrySet()) {
            if (counts.size() == limit) {
                break;
            }
            counts.add(new WindowCount(entry.getKey(), entry.getValue().records));
        }
        return counts;
    }

    private static long bytesOf(Part part) {
        return PART_OVERHEAD_BYTES + part.rows().encodedBytes();
    }

    private static final class WindowInput {
        final List<Entry> entries = new ArrayList<>(1);
        long records;
        long bytes;
    }
}
