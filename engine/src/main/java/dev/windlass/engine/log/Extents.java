package dev.windlass.engine.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where each kept window's records are in a journal, and how much of the journal has outlived its windows. */
public final class Extents {
    /** A checkpoint is not worth writing to free less than this share of a segment. */
    private static final int MIN_GARBAGE_DIVISOR = 256;

    private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 8;

    private final NavigableMap<Long, Extent> byWindow = new TreeMap<>();
    private long liveBytes;
    private long expiredBytes;
    private long expiredThrough = Long.MIN_VALUE;

    /** The stretch of a journal that holds a window's records, among others. Part of the stored format. */
    public record Extent(long window, Span span, long bytes) {}

    public void add(Extent added) {
        if (hasExpired(added.window())) {
            expiredBytes += added.bytes();
            return;
        }
        liveBytes += added.bytes();
        byWindow.merge(
                added.window(),
                added,
                (old, _) -> new Extent(old.window(), old.span().covering(added.span()), old.bytes() + added.bytes()));
    }

    /** Counts bytes that no window needs. */
    public void addExpired(long bytes) {
        expiredBytes += bytes;
    }

    public void expireThrough(long window) {
        expiredThrough = Math.max(expiredThrough, window);
        SortedMap<Long, Extent> expired = byWindow.headMap(window, true);
        long bytes = expired.values().stream().mapToLong(Extent::bytes).sum();
        liveBytes -= bytes;
        expiredBytes += bytes;
        expired.clear();
    }

    public long expiredThrough() {
        return expiredThrough;
    }

    public long expiredBytes() {
        return expiredBytes;
    }

    public boolean hasExpired(long window) {
        return window <= expiredThrough;
    }

    public Optional<Span> of(long window) {
        return Optional.ofNullable(byWindow.get(window)).map(Extent::span);
    }

    public List<Extent> all() {
        return List.copyOf(byWindow.values());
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
}
