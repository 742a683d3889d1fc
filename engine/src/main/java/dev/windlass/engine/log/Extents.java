package dev.windlass.engine.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * Where each kept window's records are in a journal, and how much of the journal has outlived its windows.
 *
 * <p>Its size does not follow the number of windows. When there are many, neighbours are joined under the last of them, and their
 * records stay until that one expires.
 */
public final class Extents {
    /** A checkpoint is not worth writing to free less than 1/256 of a segment. */
    private static final int MIN_GARBAGE_DIVISOR = 256;

    private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 8;

    /** The most extents that are kept apart. That is more than a day of one-minute windows. */
    private static final int MAX_EXTENTS = 2_048;

    /** This many of the last windows are never joined, since they are still being written, or lie far ahead. */
    private static final int NEVER_JOINED = 256;

    /** A joined extent has at most 1/256 of the bytes, and of the range of windows. */
    private static final int SHARES = 256;

    private final ObjLongConsumer<Extent> onJoined;
    private final NavigableMap<Long, Extent> byWindow = new TreeMap<>();
    private long liveBytes;
    private long expiredBytes;
    private long expiredThrough = Long.MIN_VALUE;

    /** The last ledger in which records have expired, and about how large those are. */
    private long expiringSegment;

    private long expiredInSegment;

    /** The stretch of a journal that holds a window's records, among others. Part of the stored format. */
    public record Extent(long window, Span span, long bytes) {
        public Extent plus(Extent later) {
            return new Extent(later.window, span.covering(later.span), bytes + later.bytes);
        }
    }

    /** {@code onJoined} is told each extent that has replaced several, and the window of the first of those. */
    public Extents(ObjLongConsumer<Extent> onJoined) {
        this.onJoined = onJoined;
    }

    public void add(Extent added) {
        if (hasExpired(added.window())) {
            noteExpired(added);
            return;
        }
        liveBytes += added.bytes();
        byWindow.merge(added.window(), added, Extent::plus);
        if (byWindow.size() > MAX_EXTENTS) {
            joinNeighbours();
        }
    }

    /** Counts bytes that no window needs. */
    public void addExpired(long bytes) {
        expiredBytes += bytes;
    }

    public void expireThrough(long window) {
        expiredThrough = Math.max(expiredThrough, window);
        SortedMap<Long, Extent> expired = byWindow.headMap(window, true);
        for (Extent extent : expired.values()) {
            liveBytes -= extent.bytes();
            noteExpired(extent);
        }
        expired.clear();
    }

    public long expiredThrough() {
        return expiredThrough;
    }

    public long expiredBytes() {
        return expiredBytes;
    }

    /**
     * Notes that the journal was trimmed to a position, after {@link #markCompacted}. Expired records in that
     * position's own ledger are still there, and count as garbage again.
     */
    public void noteTrimmedTo(long position) {
        expiredBytes += Span.segmentOf(position) == expiringSegment ? expiredInSegment : 0;
    }

    /** Tells whether no kept window has a record. */
    public boolean isEmpty() {
        return byWindow.isEmpty();
    }

    public boolean hasExpired(long window) {
        return window <= expiredThrough;
    }

    public Optional<Span> of(long window) {
        return get(window).map(Extent::span);
    }

    public Optional<Extent> get(long window) {
        return Optional.ofNullable(byWindow.get(window));
    }

    public List<Extent> all() {
        return List.copyOf(byWindow.values());
    }

    /** Returns the extents that a window and those before it may be in. */
    public List<Extent> through(long window) {
        return List.copyOf(byWindow.headMap(Objects.requireNonNullElse(byWindow.ceilingKey(window), window), true)
                .values());
    }

    /** Returns the first position that any window after the given one needs, or {@code limit} if that is earlier. */
    public long firstPositionAfter(long window, long limit) {
        return byWindow.tailMap(window, false).values().stream()
                .mapToLong(extent -> extent.span().start())
                .reduce(limit, Math::min);
    }

    /** Tells whether a new checkpoint would free more than it costs, given about what that is. */
    public boolean isWorthCompacting(long checkpointBytes, long segmentBytes) {
        return expiredBytes
                > Math.max(
                        checkpointBytes,
                        Math.max(segmentBytes / MIN_GARBAGE_DIVISOR, liveBytes / LIVE_BYTES_PER_GARBAGE_BYTE));
    }

    public void markCompacted() {
        expiredBytes = 0;
    }

    private void noteExpired(Extent extent) {
        expiredBytes += extent.bytes();
        long segment = Span.segmentOf(extent.span().end());
        if (segment > expiringSegment) {
            expiringSegment = segment;
            expiredInSegment = 0;
        }
        expiredInSegment += extent.bytes();
    }

    private void joinNeighbours() {
        List<Extent> older = all().subList(0, byWindow.size() - NEVER_JOINED);
        long maxWindows = (older.getLast().window() - older.getFirst().window()) / SHARES;
        for (int first = 0, end; first < older.size(); first = end) {
            Extent joined = older.get(first);
            long firstWindow = joined.window();
            for (end = first + 1;
                    end < older.size()
                            && older.get(end).window() - firstWindow <= maxWindows
                            && joined.bytes() + older.get(end).bytes() <= liveBytes / SHARES;
                    end++) {
                joined = joined.plus(older.get(end));
            }
            if (end > first + 1) {
                byWindow.subMap(firstWindow, joined.window()).clear();
                byWindow.put(joined.window(), joined);
                onJoined.accept(joined, firstWindow);
            }
        }
    }
}
