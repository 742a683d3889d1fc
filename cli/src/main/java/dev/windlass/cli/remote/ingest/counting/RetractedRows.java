package dev.windlass.cli.remote.ingest.counting;

import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.counting.StoredLinks.Pair;
import dev.windlass.cli.remote.ingest.sending.Sighting;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.components.contraction.removal.RetractedNames;
import dev.windlass.components.link.LinkRows;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a file that the cluster has accepted, but that a retraction has removed or will remove. It
 * knows the retractions of one moment. For any thread.
 *
 * <p>A pending retraction of a range of time spares a link that is also seen outside the range, as it may be in a
 * later row. So such rows count as removed only in the check {@linkplain #atEnd at the end}.
 */
public final class RetractedRows {
    static final String REASON = "retracted";

    private static final String SEEN = "seen";

    private final WindlassClient client;
    private final long firstTime;
    private final boolean isReplay;

    /** The ids of the retractions that were made before the file was sent, and of those that were applied by then. */
    private final Set<String> earlier;

    private final Set<String> appliedEarlier;

    /** Gives the times of a link in the open windows. It is null until all rows have been sent. */
    private final @Nullable Function<Pair, Collection<Long>> unpublished;

    /** For each account's digest, the retraction of it that reaches furthest in time. */
    private final Map<Long, Match> accounts = new HashMap<>();

    private final Map<Long, Match> pairs = new HashMap<>();

    /** The retractions of ranges of time, in the order in which they take effect. */
    private final List<Match> ranges = new ArrayList<>();

    private volatile boolean mayRead = true;
    private long end = Long.MIN_VALUE;
    private long endOfRecent = Long.MIN_VALUE;

    /** In a replay, retractions are made again ahead of the links that they had removed. So the pending ones count as later than the file. */
    public RetractedRows(WindlassClient client, long firstTime, boolean isReplay) {
        this(client, firstTime, isReplay, null, null);
    }

    private RetractedRows(
            WindlassClient client,
            long firstTime,
            boolean isReplay,
            @Nullable RetractedRows before,
            @Nullable Function<Pair, Collection<Long>> unpublished) {
        this.client = client;
        this.firstTime = firstTime;
        this.isReplay = isReplay;
        this.unpublished = unpublished;
        List<Match> matches = client.retractions().matchesFrom(firstTime);
        appliedEarlier =
                before != null ? before.appliedEarlier : idsOf(matches.stream().filter(match -> !match.isPending()));
        earlier = before != null ? before.earlier : isReplay ? appliedEarlier : idsOf(matches.stream());
        for (Match match : matches) {
            end = Math.max(end, match.to());
            endOfRecent = isRecent(match) ? Math.max(endOfRecent, match.until()) : endOfRecent;
            switch (match.by()) {
                case "account" -> accounts.merge(match.digest(), match, RetractedRows::later);
                case "pair" -> pairs.merge(match.digest(), match, RetractedRows::later);
                default -> ranges.add(match);
            }
        }
        ranges.sort(Comparator.comparingLong(Match::until));
    }

    /** Returns a copy that also knows the retractions that have been made since. */
    RetractedRows renewed() {
        return new RetractedRows(client, firstTime, isReplay, this, unpublished);
    }

    /** Like {@link #renewed}, for when all rows have been sent. */
    RetractedRows atEnd(Function<Pair, Collection<Long>> timesInOpenWindows) {
        return new RetractedRows(client, firstTime, isReplay, this, timesInOpenWindows);
    }

    /**
     * Tells whether a retracted row may be sent again. Retracting a range of time removes its correct links too, and a corrected
     * file brings those back. Named accounts and links must stay away, and so must a file whose range is retracted while it is sent.
     */
    boolean mayReturnAfter(Match match) {
        return match.by().equals(SEEN) && earlier.contains(match.retraction());
    }

    static Verdict.Rejection rejection(int row, Match match) {
        String detail = switch (match.by()) {
            case SEEN ->
                " takes back the links of its time. In a further run with --late restamp it would count at a later one";
            case "account", "pair" -> " takes back the links of its " + match.by();
            default -> " may have named it, which release 0.5.0 did not record";
        };
        return new Verdict.Rejection(row, REASON, match.retraction() + detail);
    }

    /** Returns the time from which on no retraction that was made before the file removes a link by its time. */
    long endOfRanges() {
        return ranges.stream()
                .filter(range -> earlier.contains(range.retraction()))
                .mapToLong(Match::to)
                .max()
                .orElse(0);
    }

    /**
     * Returns the latest {@code until} of the retractions that were not yet applied when the file was sent, or the least long if
     * there are none.
     */
    long endOfRecent() {
        return endOfRecent;
    }

    /** Tells whether a retraction that was not yet applied when the file was sent may remove a row. */
    boolean isReachedByRecent(Rows rows, int row, Sighting sighting) {
        return sighting.earliest() < endOfRecent
                && around(Pair.of(rows, row), sighting).anyMatch(this::isRecent);
    }

    /** Tells whether a retraction removes a row at its own time, whatever other sightings its link has. */
    boolean isNamed(Rows rows, int row) {
        return naming(Pair.of(rows, row)).anyMatch(match -> LinkRows.time(rows, row) < match.to());
    }

    /** Returns a retraction that names a row's account or pair, or may have, and reaches past its time. */
    Optional<Match> naming(Rows rows, int row) {
        long time = LinkRows.time(rows, row);
        return time >= end
                ? Optional.empty()
                : around(Pair.of(rows, row), Sighting.at(time))
                        .filter(match -> !match.by().equals(SEEN))
                        .findFirst();
    }

    /** Returns the retraction that removes each of the rows at some places, if one does. */
    SortedMap<Integer, Match> among(Rows rows, IntStream places, IntFunction<Sighting> sightings) {
        SortedMap<Integer, Match> removed = new TreeMap<>();
        Map<Integer, Pair> inDoubt = new HashMap<>();
        places.filter(row -> LinkRows.time(rows, row) < end).forEach(row -> {
            Pair link = Pair.of(rows, row);
            Sighting sighting = sightings.apply(row);
            Optional<Match> certain =
                    naming(link).filter(match -> sighting.latest() < match.to()).findFirst();
            certain.or(() -> suspect(link, sighting)).ifPresent(match -> removed.put(row, match));
            if (certain.isEmpty() && removed.containsKey(row)) {
                inDoubt.put(row, link);
            }
        });
        Map<Pair, List<Long>> stored = find(inDoubt.values());
        inDoubt.forEach((row, link) -> {
            if (stays(link, sightings.apply(row), stored.getOrDefault(link, List.of()))) {
                removed.remove(row);
            }
        });
        return removed;
    }

    /**
     * Returns a retraction that may remove a link's sighting. Of several, it prefers one after which the link may
     * not be sent again.
     */
    private Optional<Match> suspect(Pair link, Sighting sighting) {
        List<Match> all = around(link, sighting).toList();
        boolean isLeftToEnd = unpublished == null && all.stream().anyMatch(this::isRecent);
        return isLeftToEnd ? Optional.empty() : all.stream().min(Comparator.comparing(this::mayReturnAfter));
    }

    private boolean isRecent(Match match) {
        return !appliedEarlier.contains(match.retraction());
    }

    private Stream<Match> around(Pair link, Sighting sighting) {
        return Stream.concat(naming(link), rangesOf(link)).filter(sighting::mayBeIn);
    }

    private Stream<Match> naming(Pair link) {
        Stream<Match> byAccount = accounts.isEmpty()
                ? Stream.empty()
                : Stream.of(link.one(), link.other())
                        .flatMap(id -> Stream.ofNullable(accounts.get(RetractedNames.ofAccount(id))));
        Stream<Match> byPair = pairs.isEmpty()
                ? Stream.empty()
                : Stream.of(
                                RetractedNames.ofPair(link.one(), link.other(), null),
                                RetractedNames.ofPair(link.one(), link.other(), link.kind()))
                        .flatMap(digest -> Stream.ofNullable(pairs.get(digest)));
        return Stream.concat(byAccount, byPair);
    }

    private Stream<Match> rangesOf(Pair link) {
        long kind = RetractedNames.ofKind(link.kind());
        return ranges.stream().filter(range -> range.digest() == null || range.digest() == kind);
    }

    /**
     * Tells whether a link survives the pending retractions, by applying them to its known sightings. Unless the
     * cluster shows a sighting that is left, the link counts as removed.
     */
    private boolean stays(Pair link, Sighting sighting, List<Long> published) {
        NavigableSet<Long> left = new TreeSet<>(published);
        if (unpublished != null) {
            left.addAll(unpublished.apply(link));
        }
        Stream.concat(naming(link), rangesOf(link))
                .filter(Match::isPending)
                .sorted(Comparator.comparingLong(Match::until))
                .forEachOrdered(match -> {
                    Set<Long> reached = left.headSet(match.until());
                    if (reached.stream().allMatch(time -> Sighting.at(time).mayBeIn(match))) {
                        reached.clear();
                    }
                });
        return left.stream()
                .anyMatch(
                        time -> published.contains(time) || (time >= sighting.earliest() && time <= sighting.latest()));
    }

    private Map<Pair, List<Long>> find(Collection<Pair> links) {
        try {
            return mayRead ? StoredLinks.find(client, links) : Map.of();
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                throw e;
            }
            mayRead = false;
            return Map.of();
        }
    }

    private static Set<String> idsOf(Stream<Match> matches) {
        return matches.map(Match::retraction).collect(toSet());
    }

    private static Match later(Match one, Match other) {
        return one.to() >= other.to() ? one : other;
    }
}
