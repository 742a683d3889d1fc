package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds each kept window's input in a journal. Windows that share a {@link Part}, called a bundle, have no entry of
 * their own.
 */
final class InputIndex {
    /**
     * Limits on the windows whose records are indexed in separate pieces, which keep a checkpoint small. Past them, a
     * window also keeps the ledgers between its records.
     */
    private static final int MAX_SCATTERED_WINDOWS = 16;

    private static final int MAX_STRETCHES = 1_024;

    /**
     * Input seldom comes more windows ahead than this. A ledger that only such input keeps alive is soon freed anyway.
     */
    private static final int USUAL_LEAD_WINDOWS = 2 * EngineSettings.DEFAULT_FUTURE_WINDOWS;

    /**
     * The stretch of the journal that holds each window's input. A part that spans several windows counts under its
     * last, which keeps it for as long as it is needed.
     */
    private final Extents extents = new Extents(this::noteJoined);

    private final List<Bundles> bundles = new ArrayList<>();

    /**
     * By window, the separate stretches of input that have whole ledgers between them, as happens for a window far
     * ahead.
     */
    private final NavigableMap<Long, List<Extents.Extent>> scattered = new TreeMap<>();

    /**
     * The journal positions at which the input of the last expired windows ended. Empty windows do not count, or a gap
     * would make all input seem far ahead.
     */
    private final Deque<Long> expiredEnds = new ArrayDeque<>();

    private long longExpiredEnd;

    /**
     * A range of windows whose input is found together, in one record or one joined stretch of the journal. Part of the
     * stored format.
     */
    record Bundles(long firstWindow, long lastWindow, Span span) {}

    void restore(InputCheckpoint checkpoint) {
        bundles.addAll(checkpoint.bundles());
        checkpoint.extents().forEach(this::add);
    }

    InputCheckpoint checkpoint(long position, List<Decision> decisions, List<WindowCount> unpublished) {
        List<Extents.Extent> stretches =
                extents.all().stream().flatMap(this::piecesOf).toList();
        return new InputCheckpoint(position, decisions, stretches, List.copyOf(bundles), unpublished);
    }

    void add(List<Part> parts, Span span, int recordBytes) {
        if (parts.isEmpty()) {
            extents.addExpired(recordBytes);
        }
        parts.forEach(part -> add(new Extents.Extent(part.lastWindow(), span, recordBytes / parts.size())));
        parts.stream()
                .filter(Part::isBundle)
                .findFirst()
                .ifPresent(first -> bundles.add(
                        new Bundles(first.firstWindow(), parts.getLast().lastWindow(), span)));
    }

    void expireThrough(long window) {
        extents.through(window).stream()
                .filter(extent -> extent.window() <= window)
                .forEach(extent -> expiredEnds.add(extent.span().end()));
        while (expiredEnds.size() > USUAL_LEAD_WINDOWS) {
            longExpiredEnd = Math.max(longExpiredEnd, expiredEnds.remove());
        }
        extents.expireThrough(window);
        scattered.headMap(window, true).clear();
        bundles.removeIf(some -> some.lastWindow() <= window);
    }

    /** Returns a position before which all input has expired, unless it came far ahead of its window. */
    long longExpiredEnd() {
        return longExpiredEnd;
    }

    /** Returns a stretch of the journal that holds all of a window's input. */
    Span of(long window) {
        return stretchesOf(window).stream().reduce(Span::covering).orElse(new Span(0, 0));
    }

    /** Like {@link #of}, in order and without the ledgers that are known to lie between its records. */
    List<Span> stretchesOf(long window) {
        return Span.union(Stream.concat(
                        extents.get(window).stream().flatMap(this::piecesOf).map(Extents.Extent::span),
                        bundles.stream()
                                .filter(some -> some.firstWindow() <= window && window <= some.lastWindow())
                                .map(Bundles::span))
                .toList());
    }

    private Stream<Extents.Extent> piecesOf(Extents.Extent whole) {
        return scattered.getOrDefault(whole.window(), List.of(whole)).stream();
    }

    Extents extents() {
        return extents;
    }

    private void add(Extents.Extent added) {
        extents.get(added.window()).ifPresent(earlier -> noteStretch(earlier, added));
        extents.add(added);
    }

    private void noteStretch(Extents.Extent earlier, Extents.Extent added) {
        boolean apart = earlier.span().leavesLedgerBefore(added.span());
        if (apart && scattered.size() < MAX_SCATTERED_WINDOWS) {
            scattered.computeIfAbsent(added.window(), _ -> new ArrayList<>(List.of(earlier)));
        }
        List<Extents.Extent> stretches = scattered.get(added.window());
        if (stretches != null) {
            stretches.add(
                    apart && stretches.size() < MAX_STRETCHES
                            ? added
                            : stretches.removeLast().plus(added));
        }
    }

    /**
     * Notes that {@link Extents} has joined several windows' stretches. They are then indexed as one range, which
     * absorbs the ranges that end among them.
     */
    private void noteJoined(Extents.Extent joined, long firstWindow) {
        scattered.subMap(firstWindow, true, joined.window(), true).clear();
        Predicate<Bundles> endsWithin =
                some -> firstWindow <= some.lastWindow() && some.lastWindow() <= joined.window();
        List<Bundles> within = bundles.stream().filter(endsWithin).toList();
        bundles.removeIf(endsWithin);
        bundles.add(new Bundles(
                within.stream().mapToLong(Bundles::firstWindow).reduce(firstWindow, Math::min),
                joined.window(),
                within.stream().map(Bundles::span).reduce(joined.span(), Span::covering)));
    }
}
