package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.Order;
import dev.windlass.components.read.RingReader.Ring;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Corrects the growth of rings in a window with retractions. The stored growth is measured from the largest piece that
 * the ring was joined from, but several of its pieces may have been one ring in the window before. So the stored figure
 * may be too high, and is never too low.
 *
 * @param rootsOf finds the roots of accounts, and {@code rootsAt} those above addresses
 */
record Growth(PublishedWindow window, Function<AccountIds, long[]> rootsOf, UnaryOperator<long[]> rootsAt) {
    /**
     * Finds roots that have grown. The request has a partition and an offset, the largest size, and the growth to beat. The answer
     * is {@link PartitionPages} of (root's address, size, stored growth).
     */
    static final Query GROWN = new Query("grown-roots", Routing.BY_ADDRESS, Growth::grown);

    private static final int SIZE = 1;
    private static final int GROWTH = 2;
    private static final int WIDTH = 3;

    /**
     * If the rings with the greatest stored growth turn out not to fill the ranking once corrected, this many times as
     * many are tried, which is mostly enough.
     */
    private static final int CANDIDATES_PER_RING = 8;

    private static final Comparator<Ring> RANKING =
            Comparator.comparingLong(Ring::growth).reversed().thenComparing(Ring::label);

    List<Ring> correct(List<Ring> rings) {
        if (rings.isEmpty() || new RetractionReader(window).appliedHere() == 0) {
            return rings;
        }
        AccountIds labels = new AccountIds(rings.size());
        rings.forEach(ring -> labels.add(ring.label()));
        long[] roots = rootsOf.apply(labels);
        KeyedRows known = new KeyedRows(WIDTH);
        for (int index = 0; index < roots.length; index++) {
            add(known, roots[index], rings.get(index).size(), rings.get(index).growth());
        }
        correct(known);
        return IntStream.range(0, roots.length)
                .mapToObj(index -> {
                    Ring ring = rings.get(index);
                    return new Ring(
                            ring.label(), ring.size(), known.get(known.find(roots[index]), GROWTH), ring.tags());
                })
                .toList();
    }

    /** Returns the rings that grew most. */
    List<Ring> rank(int limit, long maxSize) {
        int few = Math.min(RingReader.MAX_RINGS, CANDIDATES_PER_RING * limit);
        for (int asked = limit; asked <= few; asked = asked < few ? few : 2 * asked) {
            List<Ring> candidates = TopRings.read(window, Order.GROWTH, asked, maxSize);
            List<Ring> best = correct(candidates).stream()
                    .filter(ring -> ring.growth() > 0)
                    .sorted(RANKING)
                    .limit(limit)
                    .toList();
            if (candidates.size() < asked
                    || (best.size() == limit
                            && best.getLast().growth() >= candidates.getLast().growth())) {
                return best;
            }
        }
        return correct(rankAll(limit, maxSize).describe(window)).stream()
                .sorted(RANKING)
                .toList();
    }

    /**
     * Corrects the growth of all rings that could be in the ranking, as many at a time as fit the heap, and returns the
     * best.
     */
    private BestRoots rankAll(int limit, long maxSize) {
        BestRoots best = new BestRoots(limit, 0);
        KeyedRows rings = new KeyedRows(WIDTH);
        PartitionPages.forEachRound(
                window, GROWN, (requests, place) -> requests.add(place, maxSize, best.scoreToBeat()), 3, found -> {
                    IntStream.range(0, found.size())
                            .forEach(
                                    row -> add(rings, found.get(row, 0), found.get(row, SIZE), found.get(row, GROWTH)));
                    if (rings.size() >= Shares.fitting(window) / 2) {
                        offer(rings, best);
                    }
                });
        offer(rings, best);
        return best;
    }

    private static void add(KeyedRows rings, long root, long size, long growth) {
        int row = rings.insert(root);
        rings.set(row, SIZE, size);
        rings.set(row, GROWTH, growth);
    }

    private void offer(KeyedRows rings, BestRoots best) {
        correct(rings);
        IntStream.range(0, rings.size()).forEach(row -> best.offer(rings.get(row, 0), rings.get(row, GROWTH)));
        rings.clear();
    }

    private void correct(KeyedRows rings) {
        Shares shares = new Shares(window, rootsAt, root -> rings.find(root) != KeyedRows.ABSENT);
        var _ = shares.forEachPage(_ -> true, page -> {
            addRests(page);
            for (int share = 0; share < page.size(); share++) {
                int ring = rings.find(page.get(share, Shares.ROOT));
                rings.set(
                        ring,
                        GROWTH,
                        Math.min(rings.get(ring, GROWTH), rings.get(ring, SIZE) - page.get(share, Shares.SIZE)));
            }
            return true;
        });
        shares.release();
    }

    /**
     * Handles the rings that lost accounts but kept their root. If some of the lost accounts have rejoined such a ring,
     * the accounts that stayed are added to their {@linkplain Shares share}.
     */
    private void addRests(Rows page) {
        int[] staying = IntStream.range(0, page.size())
                .filter(share -> page.get(share, Shares.LARGEST_SIZE) == Heirs.STAYS)
                .toArray();
        if (staying.length == 0) {
            return;
        }
        long[] oldRoots = Arrays.stream(staying)
                .mapToLong(share -> page.get(share, Shares.OLD_ROOT))
                .toArray();
        long[] roots = rootsAt.apply(oldRoots);
        Map<Long, Long> rests = HookReads.askByAddress(
                window,
                Heirs.RESTS,
                Arrays.stream(oldRoots).distinct().boxed().toList(),
                (rows, row) -> rows.get(row, 0));
        for (int index = 0; index < staying.length; index++) {
            int share = staying[index];
            if (roots[index] == page.get(share, Shares.ROOT)) {
                page.set(share, Shares.SIZE, page.get(share, Shares.SIZE) + rests.getOrDefault(oldRoots[index], 0L));
            }
        }
    }

    private static Rows grown(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        ArchiveView entries = state.archive(SizeIndex.ENTRIES);
        int entry = Math.max(
                Keys.addressIndex(request.get(0, 0)),
                state.archiveBefore(SizeIndex.ENTRIES).size());
        int end = Math.min(entries.size(), entry + PartitionPages.ROWS);
        Rows answer = new Rows(WIDTH);
        for (; entry < end && PartitionPages.hasRoom(answer, state); entry++) {
            if (TopRings.hasGrown(accounts, entries, entry, request.get(0, 2), request.get(0, 1))) {
                answer.add(
                        Keys.address(state.partition(), SizeIndex.rootOf(entries, entry)),
                        entries.get(entry, 2),
                        entries.get(entry, 1));
            }
        }
        return PartitionPages.end(answer, state, entry, entries.size());
    }
}
