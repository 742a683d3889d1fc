package dev.windlass.cli.remote.ingest.counting;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.KnownLinks;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Sighting;
import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.components.link.LinkRows;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Restamps the late links that the cluster does not have, or has lost to the retraction of a range of time. It goes by the links themselves, since a file that has grown, been edited or
 * been joined with others shares no key with its earlier form. For any thread.
 */
public final class LateLinks {
    private static final int KEY_REUSED = 422;
    private static final String IN_DOUBT =
            "its window may have it already, and that window's links have expired or this token may not read them";

    /**
     * The furthest ahead that a link is restamped to get past a retracted range of time. Such a range ends with the
     * latest accepted link, and one that is further ahead than this probably has a wrong time.
     */
    private static final Duration LONGEST_LEAP = Duration.ofDays(1);

    /** How many windows' known links are cached. Few are enough, since the batches under way are close in time. */
    private static final int KEPT_WINDOWS = 4;

    /** How many windows are handled at once. Each takes a few round trips, and a large one takes much memory. */
    private static final int WINDOWS_AT_ONCE = 8;

    private final Semaphore windowsUnderWay = new Semaphore(WINDOWS_AT_ONCE);

    private final WindlassClient client;
    private final Status cluster;
    private final long emptyBefore;
    private final LoadingCache<Long, KnownLinks> known;

    /** The known retractions. They are kept fresh, since a retraction that is made while the file is sent may cover a link's new time. */
    private final Supplier<RetractedRows> retractions;

    private final LateRows lateRows;

    /** By window, how often each link must have been restamped for all of its rows so far to count. A file may repeat a row. */
    private final ConcurrentNavigableMap<Long, Long2IntMap> needed = new ConcurrentSkipListMap<>();

    /** The earliest time that a link gets. It is past every retracted range. */
    private final long earliestTime;

    /**
     * Whether the cluster picks the new times. If not, its first open window would be too early, and links are sent with
     * {@link #earliestTime}.
     */
    private final boolean isLeftToCluster;

    /**
     * Whether the new time would be too far ahead. If so, no link is restamped: to publish it, the command would close all windows
     * up to that time for good.
     */
    private final boolean isTooFarAhead;

    public LateLinks(
            WindlassClient client, Status cluster, RetractedRows retracted, LateRows lateRows, Duration patience) {
        long openFrom = cluster.startOf(Objects.requireNonNull(cluster.firstOpenWindow()));
        this.earliestTime = Math.max(openFrom, retracted.endOfRanges());
        this.isLeftToCluster = earliestTime == openFrom;
        this.isTooFarAhead = cluster.isOnManualClock()
                && cluster.windowOf(Math.max(0, earliestTime - LONGEST_LEAP.toMillis())) - cluster.futureWindows()
                        > cluster.windowOf(openFrom);
        this.retractions = new RefreshedValue<>(retracted, retracted::renewed, System::nanoTime);
        this.lateRows = lateRows;
        this.client = client;
        this.cluster = cluster;
        this.emptyBefore = client.emptyBefore();
        this.known = CacheBuilder.newBuilder()
                .maximumSize(KEPT_WINDOWS)
                .build(CacheLoader.from(
                        window -> new KnownLinks(client, window, Pipeline.endOf(cluster, window), patience)));
    }

    /** Frees what is kept for the windows before this one, of which no more rows will come. */
    void forgetBefore(long window) {
        needed.headMap(window).clear();
    }

    /**
     * Restamps late links, and returns their verdict. A link that the cluster still has counts as accepted, and is
     * not sent again. {@code wereRemoved} says that a retraction is known to have removed them from their own
     * windows.
     */
    Verdict restamp(Rows late, boolean wereRemoved) {
        Restamping all = new Restamping(late, wereRemoved);
        IntStream.range(0, late.size())
                .boxed()
                .collect(groupingBy(row -> cluster.windowOf(LinkRows.time(late, row))))
                .entrySet()
                .stream()
                .gather(Gatherers.mapConcurrent(
                        WINDOWS_AT_ONCE,
                        window -> restamp(new Restamping(late, wereRemoved), window.getKey(), window.getValue())))
                .forEach(all::addOutcomesOf);
        return new Verdict(late.size() - all.rejected.size(), all.rejected, all.denied, all.restamped);
    }

    private Restamping restamp(Restamping some, long window, List<Integer> rows) {
        windowsUnderWay.acquireUninterruptibly();
        try {
            some.sendOfWindow(window, rows);
            return some;
        } finally {
            windowsUnderWay.release();
        }
    }

    private KnownLinks knownIn(long window) {
        try {
            return known.getUnchecked(window);
        } catch (UncheckedExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /**
     * Sends late links for restamping under the next of their window's numbered keys. Returns nothing if another
     * run has taken that key first.
     */
    private Optional<Verdict> sendUnderNextKey(KnownLinks links, Rows rows, Turn turn) {
        Batch batch = FileBatches.encode(links.nextKey(), rows).restamping().inTurn(turn);
        if (!isLeftToCluster && cluster.isOnManualClock()) {
            batch = batch.acceptedUntil(Pipeline.endOf(cluster, cluster.windowOf(earliestTime)));
        }
        try {
            Verdict verdict = client.send(batch);
            // Note our own list of hashes for this key. If another run used the key first, it sent the same links, and
            // so listed the same hashes.
            links.noteNextKey(
                    turn.memo(),
                    verdict.rejected().stream().map(Verdict.Rejection::index).toList(),
                    Optional.of(timeGivenBy(verdict)));
            return Optional.of(verdict);
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED) {
                throw e;
            }
        }
        String used = links.nextKey();
        links.catchUp();
        if (links.nextKey().equals(used)) {
            throw new IllegalStateException("Another kind of sender has used the idempotency key " + used);
        }
        return Optional.empty();
    }

    /** Returns the new time that a verdict gave its links. All links of a batch get the same one. */
    private long timeGivenBy(Verdict verdict) {
        return verdict.restamped().isEmpty()
                ? earliestTime
                : verdict.restamped().getFirst().time();
    }

    /** One batch's late links, and what has become of them. */
    private final class Restamping {
        private final Rows late;
        private final boolean wereRemoved;
        private final List<Verdict.Rejection> rejected = new ArrayList<>();
        private final Int2IntMap neededByRow = new Int2IntOpenHashMap();
        private final List<DeniedLinks> denied = new ArrayList<>();
        private final List<Verdict.Restamped> restamped = new ArrayList<>();

        Restamping(Rows late, boolean wereRemoved) {
            this.wereRemoved = wereRemoved;
            this.late = late;
        }

        void addOutcomesOf(Restamping other) {
            rejected.addAll(other.rejected);
            denied.addAll(other.denied);
            restamped.addAll(other.restamped);
        }

        void sendOfWindow(long window, List<Integer> rows) {
            Long2IntMap neededByLink = needed.computeIfAbsent(window, _ -> new Long2IntOpenHashMap());
            synchronized (neededByLink) {
                KnownLinks links = knownIn(window);
                List<Integer> missing = stillMissing(links, wanted(links, rows, neededByLink));
                if (wereRemoved || links.readWindow() || window < emptyBefore) {
                    Lists.partition(missing, KnownLinks.PER_KEY).forEach(some -> send(links, some));
                } else {
                    missing.forEach(row -> rejected.add(new Verdict.Rejection(row, "late", IN_DOUBT)));
                }
            }
        }

        /** Returns the rows that are to count, and rejects those that a retraction has removed for good. */
        private List<Integer> wanted(KnownLinks links, List<Integer> rows, Long2IntMap neededByLink) {
            boolean isWindowRead = !wereRemoved && links.readWindow();
            Map<Integer, Sighting> had = new HashMap<>();
            for (int row : rows) {
                long link = KnownLinks.hashOf(late, row);
                if (isWindowRead && links.timesInWindow(link) > 0) {
                    had.put(row, Sighting.at(LinkRows.time(late, row)));
                }
                links.restamped(link).ifPresent(sighting -> had.put(row, sighting));
            }
            RetractedRows retracted = retractions.get();
            Map<Integer, Match> removed = retracted.among(
                    late, had.keySet().stream().mapToInt(row -> row), row -> Objects.requireNonNull(had.get(row)));
            List<Integer> wanted = new ArrayList<>();
            for (int row : rows) {
                Sighting sighting = had.get(row);
                Match match = sighting == null || removed.containsKey(row)
                        ? retracted.naming(late, row).orElse(removed.get(row))
                        : null;
                if (match != null && !retracted.mayReturnAfter(match)) {
                    rejected.add(RetractedRows.rejection(row, match));
                    continue;
                }
                long link = KnownLinks.hashOf(late, row);
                int inWindow = isWindowRead ? links.timesInWindow(link) : 0;
                int times = 1 + neededByLink.getOrDefault(link, match != null ? links.timesRestamped(link) : -inWindow);
                neededByLink.put(link, times);
                neededByRow.put(row, times);
                wanted.add(row);
                if (sighting != null) {
                    lateRows.noteTime(sighting.earliest());
                }
            }
            return wanted;
        }

        private List<Integer> stillMissing(KnownLinks links, List<Integer> rows) {
            return rows.stream()
                    .filter(row -> links.timesRestamped(KnownLinks.hashOf(late, row)) < neededByRow.get((int) row))
                    .toList();
        }

        private void send(KnownLinks links, List<Integer> wanted) {
            List<Integer> rows = stillMissing(links, wanted);
            if (rows.isEmpty()) {
                return;
            }
            if (isTooFarAhead) {
                String detail =
                        "a retraction reaches until %s, far past the first open window. Send it again once the windows before that have closed"
                                .formatted(Instant.ofEpochMilli(earliestTime));
                rows.forEach(row -> rejected.add(new Verdict.Rejection(row, RetractedRows.REASON, detail)));
                return;
            }
            Rows batch = new Rows(late.width(), rows.size());
            for (int row : rows) {
                batch.addCopy(late, row);
                if (!isLeftToCluster) {
                    batch.set(batch.size() - 1, LateRows.TIME, earliestTime);
                }
            }
            sendUnderNextKey(links, batch, KnownLinks.listing(hashesOf(rows), earliestTime))
                    .ifPresentOrElse(verdict -> settle(rows, verdict), () -> send(links, rows));
        }

        private void settle(List<Integer> rows, Verdict verdict) {
            denied.addAll(verdict.denied());
            long time = timeGivenBy(verdict);
            Set<Integer> added = new LinkedHashSet<>(rows);
            verdict.rejected().forEach(link -> added.remove(rows.get(link.index())));
            added.forEach(row -> restamped.add(new Verdict.Restamped(row, time)));
            verdict.rejected()
                    .forEach(link ->
                            rejected.add(new Verdict.Rejection(rows.get(link.index()), link.reason(), link.detail())));
        }

        private long[] hashesOf(List<Integer> rows) {
            return rows.stream().mapToLong(row -> KnownLinks.hashOf(late, row)).toArray();
        }
    }
}
