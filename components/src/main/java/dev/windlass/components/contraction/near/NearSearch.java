package dev.windlass.components.contraction.near;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Finds the accounts within some hops of an account. Many {@link Outward} searches advance together, as a <em>wave</em>, so that
 * each hop costs one read for them all, and an account that several have reached is read once. A wave that outgrows its memory drops
 * its last searches, which start again in the next wave.
 */
public final class NearSearch {
    public static final int MAX_HOPS = 100;
    public static final int MAX_DEGREE = 10_000;
    public static final int MAX_LIMIT = 10_000;

    private static final long MAX_WAVE_BYTES = 32 << 20;

    /** The heap that one search is expected to take, from which it is worked out how many run together at first. */
    private static final int LIKELY_BYTES = 3_000;

    // The fields of a waiter: a search that waits for one account to be read, that account's number in the search, and
    // the next waiter for the same read.
    private static final int SEARCH = 0;
    private static final int ACCOUNT = 1;
    private static final int NEXT_WAITER = 2;
    private static final int NOBODY = -1;

    private final HeldHeap heap;
    private final NeighbourReads reads;
    private final Bounds bounds;
    private final boolean listsAccounts;
    private final long maxWaveBytes;

    private final List<Outward> wave = new ArrayList<>();
    private long waveBytes;
    private long mostWaveBytes;

    /** The account at which a search starts, and the window in which it searches. */
    public record Start(AccountId account, long window) {}

    /** A search finds up to {@code limit} accounts within {@code hops} links of its start, by the links that {@code follow} selects. */
    public record Bounds(Follow follow, int hops, int limit) {}

    private NearSearch(PublishedWindow window, HeldHeap heap, Bounds bounds, boolean listsAccounts) {
        this.heap = heap;
        this.bounds = bounds;
        this.listsAccounts = listsAccounts;
        this.maxWaveBytes = Math.min(MAX_WAVE_BYTES, window.spareBytes() / 4);
        this.reads = new NeighbourReads(
                window, heap, bounds.follow, NeighbourQuery.TAGS | (listsAccounts ? NeighbourQuery.IDS_AND_KINDS : 0));
    }

    /**
     * Lists the accounts near an account. The memory for the answer stays {@linkplain PublishedWindow#hold reserved} after the call.
     *
     * @throws MissingLinksException if the cluster lacks old links
     */
    public static Surroundings list(PublishedWindow window, AccountId account, Bounds bounds) {
        return run(window, List.of(new Start(account, window.window())), bounds, true)
                .getFirst();
    }

    /**
     * Like {@link #list}, but for many starts, and it only counts accounts and tags. Each start's window must still be kept, and not
     * be after {@code newest}.
     */
    public static List<Surroundings> count(PublishedWindow newest, List<Start> starts, Bounds bounds) {
        return run(newest, starts, bounds, false);
    }

    private static List<Surroundings> run(
            PublishedWindow window, List<Start> starts, Bounds bounds, boolean listsAccounts) {
        int[] byWindow = IntStream.range(0, starts.size())
                .boxed()
                .sorted(Comparator.comparingLong(start -> starts.get(start).window))
                .mapToInt(Integer::intValue)
                .toArray();
        Surroundings[] results = new Surroundings[starts.size()];
        try (HeldHeap heap = new HeldHeap(window)) {
            NearSearch search = new NearSearch(window, heap, bounds, listsAccounts);
            long width = Math.max(1, search.maxWaveBytes / LIKELY_BYTES);
            for (int done = 0; done < starts.size(); ) {
                search.runWave(IntStream.range(done, (int) Math.min(starts.size(), done + width))
                        .mapToObj(place -> starts.get(byWindow[place]))
                        .toList());
                window.hold(search.wave.stream()
                        .mapToLong(ended -> ended.resultBytes())
                        .sum());
                for (Outward ended : search.wave) {
                    results[byWindow[done++]] = ended.result(search.reads);
                }
                width = search.wave.size() * (search.mostWaveBytes < search.maxWaveBytes / 2 ? 2L : 1L);
            }
        }
        return List.of(results);
    }

    /**
     * Runs some searches to their ends, and leaves them in {@link #wave}. If memory runs short it drops the last ones, but never the
     * first.
     */
    private void runWave(List<Start> starts) {
        wave.clear();
        grow(-waveBytes);
        mostWaveBytes = 0;
        starts.forEach(start -> wave.add(new Outward(start, bounds, listsAccounts)));
        grow(wave.stream().mapToLong(Outward::heapBytes).sum());
        while (!wave.stream().allMatch(Outward::hasEnded)) {
            new Distance().run();
        }
    }

    private void change(Outward search, Consumer<Outward> change) {
        long before = search.heapBytes();
        change.accept(search);
        grow(search.heapBytes() - before);
    }

    private void grow(long bytes) {
        long before = waveBytes;
        waveBytes += bytes;
        mostWaveBytes = Math.max(mostWaveBytes, waveBytes);
        while (waveBytes > maxWaveBytes && wave.size() > 1) {
            waveBytes -= wave.removeLast().heapBytes();
        }
        heap.add(waveBytes - before);
    }

    /** One hop of the searches that run together: reads the furthest accounts of all that have not ended. */
    private final class Distance {
        private final List<Visit> visits = new ArrayList<>();
        private final Rows waiters = new Rows(NEXT_WAITER + 1);

        /** For each visit, the row in {@link #waiters} of the last search that waits for it. The other waiters are chained from there. */
        private final Rows lastWaiters = new Rows(1);

        void run() {
            plan();
            reads.reportPassedLinksTo((visit, links) ->
                    tellWaiters(visit, (search, account) -> search.notePassed(account, visit, links)));
            reads.read(
                    visits,
                    this::isWanted,
                    visit -> tellWaiters(visit, (search, account) -> search.take(account, visit)));
            boolean needsLastVisit = listsAccounts || !reads.tagNumbers().isEmpty();
            for (int search = 0; search < wave.size(); search++) {
                change(wave.get(search), each -> each.endStep(needsLastVisit));
            }
        }

        private void plan() {
            // The accounts that are already to be read in the present window, in the order of their visits, so that
            // searches can share those.
            KeyedRows planned = new KeyedRows(1);
            for (int number = 0; number < wave.size(); number++) {
                Outward search = wave.get(number);
                long window = search.start.window;
                if (!visits.isEmpty() && visits.getLast().window != window) {
                    planned = new KeyedRows(1);
                }
                int firstVisit = visits.size() - planned.size();
                if (!search.hasBegun()) {
                    RowView id = AccountIds.of(search.start.account).rows();
                    int visit = firstVisit + planned.insert(id.get(0, 0), id.bytes(), 0, id.bytesLength(0));
                    if (visit == visits.size()) {
                        add(Visit.of(visit, window, search.start.account, Visit.NO_LINKS));
                    }
                    addWaiter(visit, number, 0);
                    continue;
                }
                for (int account = search.frontier(); account < search.frontierEnd(); account++) {
                    int visit = firstVisit + planned.insert(search.address(account));
                    if (visit == visits.size()) {
                        add(Visit.of(visit, window, search.address(account), Visit.NO_LINKS));
                    }
                    addWaiter(visit, number, account);
                }
            }
        }

        private void add(Visit visit) {
            visits.add(visit);
            lastWaiters.add(NOBODY);
        }

        private void addWaiter(int visit, int search, int account) {
            lastWaiters.set(visit, 0, waiters.add(search, account, lastWaiters.get(visit, 0)));
            if (wave.get(search).goesOn()) {
                visits.get(visit).maxDegree = bounds.follow.maxDegree();
            }
        }

        private boolean isWanted(Visit visit) {
            for (int waiter = lastWaiter(visit); waiter != NOBODY; waiter = (int) waiters.get(waiter, NEXT_WAITER)) {
                if (isWaiting(waiter)) {
                    return true;
                }
            }
            return false;
        }

        private void tellWaiters(Visit visit, ObjIntConsumer<Outward> news) {
            for (int waiter = lastWaiter(visit); waiter != NOBODY; waiter = (int) waiters.get(waiter, NEXT_WAITER)) {
                if (isWaiting(waiter)) {
                    int account = (int) waiters.get(waiter, ACCOUNT);
                    change(wave.get((int) waiters.get(waiter, SEARCH)), search -> news.accept(search, account));
                }
            }
        }

        private int lastWaiter(Visit visit) {
            return (int) lastWaiters.get(visit.number, 0);
        }

        private boolean isWaiting(int waiter) {
            int search = (int) waiters.get(waiter, SEARCH);
            return search < wave.size() && !wave.get(search).hasReadTooMuch();
        }
    }
}
