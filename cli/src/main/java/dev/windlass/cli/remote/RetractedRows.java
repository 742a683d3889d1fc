package dev.windlass.cli.remote;

import com.google.common.base.Suppliers;
import dev.windlass.api.Rows;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.client.WindowReader.AccountLinks;
import dev.windlass.client.WindowReader.DistinctLink;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.service.links.RetractedNames;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a file that the cluster has accepted, but that a retraction has removed or will remove. It knows the retractions that
 * were made before the file was sent. For any thread.
 */
final class RetractedRows {
    static final String REASON = "retracted";

    private static final String SEEN = "seen";
    private static final int PAGE = 1_000;
    private static final int READS_AT_ONCE = 8;

    /** When the cluster has a row: from one time to another, both included. */
    record Sighting(long earliest, long latest) {
        static Sighting at(long time) {
            return new Sighting(time, time);
        }

        boolean mayBeIn(Match range) {
            return range.from() <= latest && earliest < range.to();
        }
    }

    private final WindlassClient client;

    /** The one that reaches furthest, for each digest. */
    private final Map<Long, Match> accounts = new HashMap<>();

    private final Map<Long, Match> pairs = new HashMap<>();

    /** Those that remove only some of the links in their time. */
    private final List<Match> ranges = new ArrayList<>();

    private volatile boolean mayRead = true;
    private long end = Long.MIN_VALUE;

    RetractedRows(WindlassClient client, long firstTime) {
        this.client = client;
        for (Match match : matchesFrom(firstTime)) {
            end = Math.max(end, match.to());
            switch (match.by()) {
                case "account" -> accounts.merge(match.digest(), match, RetractedRows::later);
                case "pair" -> pairs.merge(match.digest(), match, RetractedRows::later);
                case SEEN -> ranges.addLast(match);
                // These come first, so that a link that somebody may have named is not brought back.
                default -> ranges.addFirst(match);
            }
        }
    }

    /** A range of time is retracted with its right links, which a corrected file brings back. What was named is to stay away. */
    static boolean mayReturnAfter(Match match) {
        return match.by().equals(SEEN);
    }

    static Verdict.Rejection rejection(int row, Match match) {
        String detail = switch (match.by()) {
            case SEEN -> " takes back the links of its time. With --late restamp it would count at a later one";
            case "account", "pair" -> " takes back the links of its " + match.by();
            default -> " may have named it, and its link was not found";
        };
        return new Verdict.Rejection(row, REASON, match.retraction() + detail);
    }

    /** Returns the time from which on no retraction of a range removes a link. */
    long endOfRanges() {
        return ranges.stream().mapToLong(Match::to).max().orElse(0);
    }

    /** Returns a retraction that names a row's account or pair, and reaches past its time. */
    Optional<Match> naming(Rows rows, int row) {
        if ((accounts.isEmpty() && pairs.isEmpty()) || LinkRows.time(rows, row) >= end) {
            return Optional.empty();
        }
        Link link = Link.FORMAT.read(rows, row);
        String src = link.src().toString();
        String dst = link.dst().toString();
        Stream<Match> byPair = pairs.isEmpty()
                ? Stream.empty()
                : Stream.of(RetractedNames.ofPair(src, dst, null), RetractedNames.ofPair(src, dst, link.kind()))
                        .map(pairs::get);
        return Stream.concat(Stream.of(src, dst).map(RetractedNames::ofAccount).map(accounts::get), byPair)
                .filter(match -> match != null && link.time() < match.to())
                .findFirst();
    }

    /** Returns the retraction that removes each of the rows at some places, if one does. */
    SortedMap<Integer, Match> among(Rows rows, IntStream places, IntFunction<Sighting> sightings) {
        SortedMap<Integer, Match> removed = new TreeMap<>();
        Map<Integer, Match> suspects = new HashMap<>();
        places.filter(row -> LinkRows.time(rows, row) < end)
                .forEach(row -> naming(rows, row)
                        .ifPresentOrElse(
                                match -> removed.put(row, match),
                                () -> rangesAround(
                                                sightings.apply(row),
                                                Link.FORMAT.read(rows, row).kind())
                                        .findFirst()
                                        .ifPresent(match -> suspects.put(row, match))));
        Supplier<WindowReader> latest = Suppliers.memoize(client::latest);
        suspects.keySet().stream()
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE, row -> Map.entry(row, stays(Link.FORMAT.read(rows, row), latest))))
                .filter(stays -> !stays.getValue())
                .forEach(gone -> removed.put(gone.getKey(), suspects.get(gone.getKey())));
        return removed;
    }

    private Stream<Match> rangesAround(Sighting sighting, String kind) {
        return ranges.stream()
                .filter(sighting::mayBeIn)
                .filter(range -> range.digest() == null || range.digest() == RetractedNames.ofKind(kind));
    }

    /** A range spares a link that was also seen outside it. Unless the cluster shows that, the link counts as removed. */
    private boolean stays(Link link, Supplier<WindowReader> window) {
        try {
            return mayRead
                    && find(link, window.get()).stream()
                            .flatMap(stored -> Stream.of(
                                    stored.time(), Objects.requireNonNullElse(stored.lastTime(), stored.time())))
                            .anyMatch(time ->
                                    rangesAround(Sighting.at(time), link.kind()).noneMatch(Match::isPending));
        } catch (WindlassException e) {
            return switch (e.status()) {
                case HttpURLConnection.HTTP_GONE -> stays(link, client::latest);
                case HttpURLConnection.HTTP_NOT_FOUND -> false;
                case HttpURLConnection.HTTP_FORBIDDEN -> {
                    mayRead = false;
                    yield false;
                }
                default -> throw e;
            };
        }
    }

    /** Reads the links of both ends by turns, since one may be a hub. */
    private static Optional<DistinctLink> find(Link link, WindowReader window) {
        List<String> ends = List.of(link.src().toString(), link.dst().toString());
        @Nullable String[] cursors = new String[ends.size()];
        for (int side = 0; ; side = 1 - side) {
            String other = ends.get(1 - side);
            AccountLinks page = window.linksOf(ends.get(side), link.kind(), PAGE, cursors[side]);
            Optional<DistinctLink> found = page.links().stream()
                    .filter(stored -> stored.dst().equals(other))
                    .findFirst();
            if (found.isPresent() || page.next() == null) {
                return found;
            }
            cursors[side] = page.next();
        }
    }

    private List<Match> matchesFrom(long time) {
        try {
            return client.retractions().matchesFrom(time);
        } catch (WindlassException e) {
            // A node of release 0.5.0 lacks the call.
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
            return List.of();
        }
    }

    private static Match later(Match one, Match other) {
        return one.to() >= other.to() ? one : other;
    }
}
