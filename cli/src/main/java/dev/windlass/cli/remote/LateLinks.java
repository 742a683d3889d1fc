package dev.windlass.cli.remote;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.windlass.api.Rows;
import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.components.link.LinkRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Restamps the late links that the cluster does not have. It goes by the links themselves, since a file that has grown, been edited or
 * been joined with others shares no key with its earlier form. For any thread.
 */
final class LateLinks {
    private static final int KEY_REUSED = 422;
    private static final String IN_DOUBT =
            "its window may have it already, and that window's links have expired or this token may not read them";

    /** The batches under way are neighbours in time. */
    private static final int KEPT_WINDOWS = 4;

    /** Each takes a few round trips, and a large one much memory. */
    private static final int WINDOWS_AT_ONCE = 8;

    private final Semaphore windowsUnderWay = new Semaphore(WINDOWS_AT_ONCE);

    private final WindlassClient client;
    private final Status cluster;
    private final long emptyBefore;
    private final LoadingCache<Long, KnownLinks> known;

    LateLinks(WindlassClient client, Status cluster, Duration patience) {
        this.client = client;
        this.cluster = cluster;
        this.emptyBefore = client.emptyBefore();
        this.known = CacheBuilder.newBuilder()
                .maximumSize(KEPT_WINDOWS)
                .build(CacheLoader.from(window -> new KnownLinks(client, window, patience)));
    }

    /** A link that the cluster has counts as accepted. */
    Verdict restamp(Rows late) {
        Restamping all = new Restamping(late);
        IntStream.range(0, late.size())
                .boxed()
                .collect(groupingBy(row -> cluster.windowOf(LinkRows.time(late, row))))
                .entrySet()
                .stream()
                .gather(Gatherers.mapConcurrent(
                        WINDOWS_AT_ONCE, window -> restamp(late, window.getKey(), window.getValue())))
                .forEach(all::addOutcomesOf);
        return new Verdict(late.size() - all.rejected.size(), all.rejected, all.denied, all.restamped);
    }

    private Restamping restamp(Rows late, long window, List<Integer> rows) {
        windowsUnderWay.acquireUninterruptibly();
        try {
            Restamping some = new Restamping(late);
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

    /** Returns nothing if another run has taken the key first. */
    private Optional<Verdict> sendUnderNextKey(KnownLinks links, Rows rows, Turn turn) {
        Batch batch = FileBatches.encode(links.nextKey(), rows).restamping().inTurn(turn);
        try {
            Verdict verdict = client.send(batch);
            // Whoever has sent the same links has given the same memo.
            links.noteNextKey(
                    turn.memo(),
                    verdict.rejected().stream().map(Verdict.Rejection::index).toList());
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

    /** One batch's late links, and what has become of them. */
    private final class Restamping {
        private final Rows late;
        private final List<Verdict.Rejection> rejected = new ArrayList<>();
        private final List<DeniedLinks> denied = new ArrayList<>();
        private final List<Verdict.Restamped> restamped = new ArrayList<>();

        Restamping(Rows late) {
            this.late = late;
        }

        void addOutcomesOf(Restamping other) {
            rejected.addAll(other.rejected);
            denied.addAll(other.denied);
            restamped.addAll(other.restamped);
        }

        void sendOfWindow(long window, List<Integer> rows) {
            KnownLinks links = knownIn(window);
            synchronized (links) {
                if (links.hasReadWindow() || window < emptyBefore) {
                    Lists.partition(unknown(links, rows), KnownLinks.PER_KEY).forEach(some -> send(links, some));
                } else {
                    unknown(links, rows).forEach(row -> rejected.add(new Verdict.Rejection(row, "late", IN_DOUBT)));
                }
            }
        }

        private void send(KnownLinks links, List<Integer> wanted) {
            List<Integer> rows = unknown(links, wanted);
            if (rows.isEmpty()) {
                return;
            }
            Rows batch = new Rows(late.width(), rows.size());
            rows.forEach(row -> batch.addCopy(late, row));
            sendUnderNextKey(links, batch, KnownLinks.listing(hashesOf(rows)))
                    .ifPresentOrElse(verdict -> settle(rows, verdict), () -> send(links, rows));
        }

        private void settle(List<Integer> rows, Verdict verdict) {
            denied.addAll(verdict.denied());
            verdict.restamped()
                    .forEach(link -> restamped.add(new Verdict.Restamped(rows.get(link.index()), link.time())));
            verdict.rejected()
                    .forEach(link ->
                            rejected.add(new Verdict.Rejection(rows.get(link.index()), link.reason(), link.detail())));
        }

        private List<Integer> unknown(KnownLinks links, List<Integer> rows) {
            return rows.stream()
                    .filter(row -> !links.has(KnownLinks.hashOf(late, row)))
                    .toList();
        }

        private long[] hashesOf(List<Integer> rows) {
            return rows.stream().mapToLong(row -> KnownLinks.hashOf(late, row)).toArray();
        }
    }
}
