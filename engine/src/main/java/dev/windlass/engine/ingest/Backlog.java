package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WindowCount;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One partition's accepted input that is not published yet. It keeps counts for its first windows, as many as a report
 * to the coordinator lists. The input of later windows may still be bundled, and not yet divided by window.
 *
 * <p>It counts all of a window's records, but may have <em>released</em> the first ones, which are then only in the
 * journal. Input that had to be accepted although it does not fit into the heap waits in scratch space.
 */
public final class Backlog {
    /** About what a part takes in the heap, besides its rows. */
    private static final int PART_OVERHEAD_BYTES = 130;

    /** About what a window takes in the heap besides its parts, here and in the journal's index. */
    private static final int WINDOW_OVERHEAD_BYTES = 320;

    /** Stands for a size that is not known. It is more than any pass takes. */
    private static final long UNKNOWN_BYTES = Long.MAX_VALUE / 2;

    private final EngineSettings settings;
    private final MemoryAccount memory;
    private final InputShelf shelf;
    private final int listedWindows;
    private final NavigableMap<Long, WindowInput> windows = new TreeMap<>();
    private final Queue<HeldPart> bundles = new PriorityQueue<>(Comparator.comparingLong(entry -> entry.firstWindow()));
    private long droppedThrough = Long.MIN_VALUE;
    private long lastWindow = Long.MIN_VALUE;

    private long bytes;

    /** By how much the heap that the rows take differs from their encoded size, which {@link #bytes} counts. */
    private long heapExcessBytes;

    private int shelvedParts;

    Backlog(NodeContext node) {
        this.settings = node.settings();
        this.listedWindows = node.tuning().listedWindows();
        this.memory = node.memory();
        this.shelf = new InputShelf(node.platform().scratch());
    }

    /** Returns the most that some parts will take here. */
    static long bytesOf(List<Part> parts) {
        long bytes = 0;
        for (Part part : parts) {
            bytes += WINDOW_OVERHEAD_BYTES + bytesOf(part);
        }
        return bytes;
    }

    /**
     * Counts a window's records before a journal position as released, that is, as kept only in the journal. No input
     * of that window may have been added yet.
     */
    void startReleased(WindowCount count, long position) {
        WindowInput input = open(count.window());
        input.records = count.records();
        input.released = count.records();
        input.releasedBytes = UNKNOWN_BYTES;
        input.countedBefore = position;
    }

    /** Adds newly logged parts. Those for windows after {@code lastWindowInHeap} go to scratch space. */
    void addLogged(List<Part> parts, long position, long lastWindowInHeap) {
        for (Part part : parts) {
            if (isWanted(part, position)) {
                held(position, part, lastWindowInHeap).forEach(this::enter);
            }
        }
        unbundleFirstWindows();
    }

    /**
     * Like {@link #addLogged}, for a restore. Parts must go to scratch space once {@code roomBytes} of the heap are in
     * use, and a part that would pass that limit goes there if it can.
     */
    void addRestored(List<Part> parts, long position, long roomBytes, long lastWindowInHeap) {
        for (Part part : parts) {
            if (isWanted(part, position)) {
                boolean fits = heapBytes() + bytesOf(part) <= roomBytes;
                List<HeldPart> held = heapBytes() < roomBytes
                        ? held(position, part, fits ? lastWindowInHeap : Long.MIN_VALUE)
                        : HeldPart.onShelf(position, part, shelf, settings);
                held.forEach(this::enter);
            }
        }
        unbundleFirstWindows();
    }

    void dropThrough(long window) {
        if (window > droppedThrough) {
            droppedThrough = window;
            SortedMap<Long, WindowInput> published = windows.headMap(window, true);
            for (WindowInput input : published.values()) {
                bytes -= input.bytes;
                input.entries.forEach(this::forget);
            }
            published.clear();
            unbundleFirstWindows();
        }
    }

    /** Frees the input that passes have taken. */
    public void releaseThrough(InputMark taken) {
        WindowInput input = windows.get(taken.window());
        if (input != null) {
            releaseWhile(input, first -> input.released + first.records() <= taken.records());
        }
    }

    /** Frees a window's first input, until the window holds no more than {@code heldBytes}. */
    void releaseDownTo(long window, long heldBytes) {
        WindowInput input = windows.get(window);
        if (input != null) {
            releaseWhile(input, _ -> input.bytes > heldBytes);
        }
    }

    /** Tells whether all of a window's input after a given point is still held here, and not only in the journal. */
    public boolean holdsAllAfter(InputMark mark) {
        WindowInput input = windows.get(mark.window());
        return input == null || input.released <= mark.records();
    }

    /**
     * Adds to a pass's input as far as there is room, unless the next rows are only in the journal. If scratch space
     * turns out to be damaged, it drops the whole window, which the journal still has, and returns false.
     */
    public boolean fill(PassInput pass, PassSize size) {
        WindowInput input = windows.get(pass.end().window());
        if (input == null || !holdsAllAfter(pass.end())) {
            return true;
        }
        List<HeldPart> entries = input.entries;
        int next = Bisection.first(
                entries.size(),
                index -> entries.get(index).position() >= pass.end().position());
        try {
            for (HeldPart entry : entries.subList(next, entries.size())) {
                if (!pass.offer(entry, size)) {
                    break;
                }
            }
            return true;
        } catch (UncheckedIOException _) {
            releaseWhile(input, _ -> true);
            return false;
        }
    }

    /**
     * Returns the parts that have all input after a window, the latest first, unless some of it is only in the journal.
     */
    Optional<List<HeldPart>> partsAfter(long window) {
        List<HeldPart> parts = new ArrayList<>(bundles);
        for (WindowInput input : windows.tailMap(window, false).descendingMap().values()) {
            if (input.released > 0) {
                return Optional.empty();
            }
            parts.addAll(input.entries);
        }
        return Optional.of(parts);
    }

    /** Returns how much of a window's input is in scratch space. */
    public long shelvedBytes(long window) {
        WindowInput input = windows.get(window);
        return input == null || shelvedParts == 0
                ? 0
                : input.entries.stream()
                        .filter(HeldPart::isOnShelf)
                        .mapToLong(HeldPart::rowBytes)
                        .sum();
    }

    /** Returns about what a window's rows in memory {@linkplain PassSize#weightOf count for} in a pass. */
    public long weight(long window) {
        WindowInput input = windows.get(window);
        long held = input == null ? 0 : input.records - input.released;
        return input == null || held == 0 ? 0 : held * PassSize.weightOf(Math.ceilDiv(input.rowBytes(), held));
    }

    /** Like {@link #weight}, with what the parts take besides their rows. */
    long grossWeight(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : weight(window) + (long) input.entries.size() * PART_OVERHEAD_BYTES;
    }

    public long records(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : input.records;
    }

    /** Returns the counts of records of the first windows before the given one, as many as a report to the coordinator lists. */
    public List<WindowCount> waitingBelow(long window) {
        return counts(windows.headMap(window), listedWindows);
    }

    /** Returns the counts of records of the first {@code count} windows. */
    public List<WindowCount> first(int count) {
        return counts(windows, count);
    }

    /**
     * Returns the first window after {@code after} at which a batch has to end, because the waiting input of a node's partitions up
     * to there fills a batch's share of the heap, or because the next window's would overfill it. The partitions share that room,
     * since a request with the links of many windows lands on just one of them.
     */
    public static long firstToFillBatch(List<Backlog> ofNode, long after, BatchRoom room) {
        NavigableMap<Long, Long> bytesByWindow = new TreeMap<>();
        ofNode.forEach(backlog -> backlog.addBytesAfter(after, room.bytes(), bytesByWindow));
        return room.lastWindowOf(bytesByWindow);
    }

    /**
     * Adds this partition's bytes for each window after {@code after} to a map, until they exceed {@code room}. Each sum is capped
     * at {@code room + 1}, so none can overflow.
     */
    private void addBytesAfter(long after, long room, Map<Long, Long> bytesByWindow) {
        Iterator<Map.Entry<Long, WindowInput>> all =
                windows.tailMap(after, false).entrySet().iterator();
        long left = room;
        for (int seen = 0; seen < listedWindows && left >= 0 && all.hasNext(); seen++) {
            Map.Entry<Long, WindowInput> window = all.next();
            long taken = Math.min(room + 1, window.getValue().rowBytes() + window.getValue().releasedBytes);
            bytesByWindow.merge(window.getKey(), taken, (sum, more) -> Math.min(room + 1, sum + more));
            left -= taken;
        }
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

    long heapBytes() {
        return bytes + heapExcessBytes;
    }

    /** Frees the scratch space. */
    void close() {
        shelf.close();
    }

    /**
     * Returns what the windows after the given one take. All input that is not yet divided by window counts as theirs.
     */
    long bytesAfter(long window) {
        long after = bytes;
        for (WindowInput input : windows.headMap(window, true).values()) {
            after -= input.bytes;
        }
        return after;
    }

    /** Returns what a window's rows take in memory. */
    long bytes(long window) {
        WindowInput input = windows.get(window);
        return input == null ? 0 : input.bytes - WINDOW_OVERHEAD_BYTES;
    }

    private boolean isWanted(Part part, long position) {
        return part.isBundle() ? part.lastWindow() > droppedThrough : isWanted(part.firstWindow(), position);
    }

    private boolean isWanted(long window, long position) {
        WindowInput input = windows.get(window);
        return window > droppedThrough && (input == null || position >= input.countedBefore);
    }

    private void enter(HeldPart entry) {
        lastWindow = Math.max(lastWindow, entry.lastWindow());
        heapExcessBytes += entry.heapBytes() - entry.rowBytes();
        shelvedParts += entry.isOnShelf() ? 1 : 0;
        if (entry.isBundle()) {
            bundles.add(entry);
            bytes += WINDOW_OVERHEAD_BYTES + bytesOf(entry);
            return;
        }
        WindowInput input = open(entry.firstWindow());
        int place = input.entries.size();
        while (place > 0 && input.entries.get(place - 1).position() > entry.position()) {
            place--;
        }
        input.entries.add(place, entry);
        input.records += entry.records();
        count(input, bytesOf(entry));
    }

    private void forget(HeldPart entry) {
        heapExcessBytes -= entry.heapBytes() - entry.rowBytes();
        shelvedParts -= entry.isOnShelf() ? 1 : 0;
        entry.leaveShelf();
    }

    private WindowInput open(long window) {
        lastWindow = Math.max(lastWindow, window);
        return windows.computeIfAbsent(window, _ -> {
            WindowInput input = new WindowInput();
            count(input, WINDOW_OVERHEAD_BYTES);
            return input;
        });
    }

    private void releaseWhile(WindowInput input, Predicate<HeldPart> test) {
        int parts = 0;
        for (; parts < input.entries.size() && test.test(input.entries.get(parts)); parts++) {
            HeldPart part = input.entries.get(parts);
            input.released += part.records();
            input.releasedBytes += part.rowBytes();
            forget(part);
            count(input, -bytesOf(part));
        }
        input.entries.subList(0, parts).clear();
    }

    private void count(WindowInput input, long addedBytes) {
        input.bytes += addedBytes;
        bytes += addedBytes;
    }

    private void unbundleFirstWindows() {
        while (!bundles.isEmpty()
                && waitingBelow(bundles.element().firstWindow()).size() < listedWindows) {
            HeldPart bundle = bundles.remove();
            bytes -= WINDOW_OVERHEAD_BYTES + bytesOf(bundle);
            unbundle(bundle);
            forget(bundle);
        }
    }

    /**
     * Divides a part that spans several windows into one for each. If scratch space has lost its rows, they are read
     * from the journal once {@link #fill} comes to them.
     */
    private void unbundle(HeldPart bundle) {
        try {
            bundle.part().unbundle(settings).stream()
                    .filter(part -> isWanted(part, bundle.position()))
                    .forEach(part -> heldLike(bundle, part).forEach(this::enter));
        } catch (UncheckedIOException damage) {
            bundle.unbundleUnread(damage).stream()
                    .filter(part -> isWanted(part.firstWindow(), part.position()))
                    .forEach(this::enter);
        }
    }

    private List<HeldPart> held(long position, Part part, long lastWindowInHeap) {
        return part.firstWindow() <= lastWindowInHeap
                ? HeldPart.compactly(position, part, memory)
                : onShelfIfPossible(position, part);
    }

    private List<HeldPart> heldLike(HeldPart bundle, Part part) {
        return bundle.isOnShelf()
                ? onShelfIfPossible(bundle.position(), part)
                : List.of(HeldPart.inHeap(bundle.position(), part, memory));
    }

    private List<HeldPart> onShelfIfPossible(long position, Part part) {
        try {
            return HeldPart.onShelf(position, part, shelf, settings);
        } catch (UncheckedIOException _) {
            // The disk is full, so keep the part in the heap. Only running the input can free the disk.
            return List.of(HeldPart.inHeap(position, part, memory));
        }
    }

    /** Returns the counts of the first {@code limit} windows. It avoids a stream, which would first count all entries of a submap. */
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

    private static long bytesOf(HeldPart part) {
        return PART_OVERHEAD_BYTES + part.rowBytes();
    }

    private static final class WindowInput {
        final List<HeldPart> entries = new ArrayList<>(1);
        long records;
        long released;
        long releasedBytes;
        long countedBefore;
        long bytes;

        /** Returns the bytes that count against the size of a pass. */
        long rowBytes() {
            return bytes - WINDOW_OVERHEAD_BYTES - (long) entries.size() * PART_OVERHEAD_BYTES;
        }
    }
}
