package dev.windlass.components.contraction.near;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.ComponentsReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a retraction of some accounts and pairs would do to a window's rings. It reads the links that would be removed, and
 * starts a {@link PieceSearch} at their accounts.
 */
public final class RetractionPreview {
    /** Takes addresses of accounts, and answers with those of the accounts that have been retracted before. */
    static final Query ONCE_RETRACTED =
            new Query("once-retracted", Routing.BY_ADDRESS, RetractionPreview::onceRetracted);

    /** The preview stops counting removed links beyond this number. */
    private static final int MAX_COUNTED_LINKS = 100_000;

    /** The most ids or pairs that are looked up in one read. */
    private static final int SLICE = 8_192;

    private static final int BYTES_PER_LINK = 90;
    private static final Follow ALL_LINKS = new Follow(List.of(), Follow.ANY_DEGREE);

    private final PublishedWindow window;
    private final HeldHeap heap;
    private final NeighbourReads reads;
    private final KeyedRows named = new KeyedRows(1);
    private final Set<Distinct> pairs = new HashSet<>();
    private final Set<Distinct> counted = new HashSet<>();
    private final PieceSearch search;

    /** The links between two accounts, of one kind or else of all. */
    public record Pair(
            AccountId src, AccountId dst, @Nullable String kind) {}

    /** A ring as it would be after the retraction. */
    public record Piece(AccountId label, long size) {}

    /**
     * What the retraction would leave.
     *
     * @param links how many distinct links it would remove, or null if that is over 100,000
     * @param pieces the rings that would remain of those that lose a link, the largest first
     * @param rest how many accounts of those rings are in none of the pieces, since the search stopped. They may or may not stay
     *     together.
     */
    public record Outcome(@Nullable Integer links, List<Piece> pieces, long rest) {}

    /** A distinct link: its two accounts' addresses, the smaller first, and its kind. A null kind stands for all kinds. */
    private record Distinct(long low, long high, @Nullable String kind) {
        static Distinct of(long one, long other, @Nullable String kind) {
            return new Distinct(Math.min(one, other), Math.max(one, other), kind);
        }
    }

    private RetractionPreview(
            PublishedWindow window, ComponentsReader rings, HeldHeap heap, PieceSearch.Bounds bounds) {
        this.window = window;
        this.heap = heap;
        this.reads = new NeighbourReads(window, heap, ALL_LINKS, NeighbourQuery.IDS_AND_KINDS);
        this.search = new PieceSearch(window, rings, heap, bounds, this::matches);
    }

    /**
     * Previews the retraction of some accounts and pairs in a window. {@code rings} must read that same window.
     *
     * @throws MissingLinksException if the cluster lacks old links
     */
    public static Outcome of(
            PublishedWindow window,
            ComponentsReader rings,
            List<AccountId> accounts,
            List<Pair> pairs,
            PieceSearch.Bounds bounds) {
        try (HeldHeap heap = new HeldHeap(window)) {
            return new RetractionPreview(window, rings, heap, bounds).run(accounts, pairs);
        }
    }

    private Outcome run(List<AccountId> accounts, List<Pair> namedPairs) {
        findAddresses(accounts, namedPairs);
        search.removeAccounts(IntStream.range(0, named.size())
                .mapToLong(row -> named.get(row, 0))
                .toArray());
        readMatches(IntStream.range(0, named.size())
                .mapToObj(row -> new Distinct(named.get(row, 0), Visit.ANY_NEIGHBOUR, null))
                .toList());
        readMatches(pairs.stream()
                .map(pair -> new Distinct(pair.low, pair.high, null))
                .distinct()
                .toList());
        List<Piece> pieces = search.run();
        long rest =
                search.accountsLeft() - pieces.stream().mapToLong(Piece::size).sum();
        return new Outcome(counted.size() > MAX_COUNTED_LINKS ? null : counted.size(), withoutVanishing(pieces), rest);
    }

    /**
     * Drops the pieces of one account that would cease to exist: an account that was retracted earlier exists only while it has a
     * link, binding or not.
     */
    private List<Piece> withoutVanishing(List<Piece> pieces) {
        List<AccountId> alone = pieces.stream()
                .filter(piece -> piece.size == 1)
                .map(Piece::label)
                .toList();
        Set<AccountId> vanishing = new HashSet<>();
        for (int from = 0; from < alone.size(); from += SLICE) {
            Map<Long, AccountId> ids = new HashMap<>();
            locate(alone.subList(from, Math.min(alone.size(), from + SLICE)))
                    .forEach((id, address) -> ids.put(address, id));
            Rows request = new Rows(1, ids.size());
            ids.keySet().forEach(request::add);
            List<Visit> visits = new ArrayList<>();
            for (Rows answer : window.ask(ONCE_RETRACTED, request)) {
                for (int row = 0; row < answer.size(); row++) {
                    visits.add(Visit.of(visits.size(), window.window(), answer.get(row, 0), Visit.EVERY_LINK));
                }
            }
            BitSet keepsLink = new BitSet();
            reads.stream(
                    visits,
                    visit -> !keepsLink.get(visit.number),
                    (visit, link) ->
                            keepsLink.set(visit.number, keepsLink.get(visit.number) || !matches(visit.address, link)),
                    _ -> {});
            visits.stream()
                    .filter(visit -> !keepsLink.get(visit.number))
                    .forEach(visit -> vanishing.add(Objects.requireNonNull(ids.get(visit.address))));
        }
        return pieces.stream().filter(piece -> !vanishing.contains(piece.label)).toList();
    }

    private static Rows onceRetracted(Rows request, PartitionView state) {
        Rows answer = new Rows(1);
        int[] slots = IntStream.range(0, request.size())
                .map(row -> Keys.addressIndex(request.get(row, 0)))
                .toArray();
        IntStream.concat(
                        Arrays.stream(slots).filter(slot -> Removed.isRetracted(state, slot)),
                        RetractedIds.among(state, slots))
                .distinct()
                .forEach(slot -> answer.add(Keys.address(state.partition(), slot)));
        return answer;
    }

    private void findAddresses(List<AccountId> accounts, List<Pair> namedPairs) {
        List<AccountId> ids = Stream.concat(
                        accounts.stream(), namedPairs.stream().flatMap(pair -> Stream.of(pair.src, pair.dst)))
                .distinct()
                .toList();
        heap.add((long) BYTES_PER_LINK * ids.size());
        Map<AccountId, Long> addresses = locate(ids);
        accounts.stream().map(addresses::get).filter(Objects::nonNull).forEach(named::insert);
        for (Pair pair : namedPairs) {
            Long src = addresses.get(pair.src);
            Long dst = addresses.get(pair.dst);
            if (src != null && dst != null) {
                pairs.add(Distinct.of(src, dst, pair.kind));
            }
        }
        heap.add((long) BYTES_PER_LINK * (named.size() + pairs.size() - ids.size()));
    }

    /** Returns the address of each id's account. Ids that do not exist in the window are left out. */
    private Map<AccountId, Long> locate(List<AccountId> ids) {
        Map<AccountId, Long> addresses = new HashMap<>();
        for (int from = 0; from < ids.size(); from += SLICE) {
            List<Visit> visits = IntStream.range(from, Math.min(ids.size(), from + SLICE))
                    .mapToObj(i -> Visit.of(i, window.window(), ids.get(i), Visit.NO_LINKS))
                    .toList();
            reads.read(visits, _ -> true, visit -> {
                if (visit.address != Visit.UNSEEN) {
                    addresses.put(ids.get(visit.number), visit.address);
                }
            });
        }
        return addresses;
    }

    /**
     * Reads the links between the two addresses of each place, and notes those that would be removed. {@link Visit#ANY_NEIGHBOUR} as
     * the second reads all of the first's.
     */
    private void readMatches(List<Distinct> places) {
        for (int from = 0; from < places.size(); from += SLICE) {
            List<Visit> visits = new ArrayList<>();
            for (Distinct place : places.subList(from, Math.min(places.size(), from + SLICE))) {
                visits.add(Visit.of(visits.size(), window.window(), place.low, Visit.EVERY_LINK));
                visits.getLast().onlyNeighbour = place.high;
            }
            reads.stream(visits, _ -> true, (visit, link) -> note(visit.address, link), _ -> {});
        }
    }

    private void note(long account, Visit.Neighbour link) {
        if (!matches(account, link)) {
            return;
        }
        if (counted.size() <= MAX_COUNTED_LINKS && counted.add(Distinct.of(account, link.address(), link.kind()))) {
            heap.add(BYTES_PER_LINK);
        }
        for (long end : new long[] {account, link.address()}) {
            if (named.find(end) == KeyedRows.ABSENT) {
                search.addEnd(end);
            }
        }
    }

    private boolean matches(long account, Visit.Neighbour link) {
        return named.find(account) != KeyedRows.ABSENT
                || named.find(link.address()) != KeyedRows.ABSENT
                || pairs.contains(Distinct.of(account, link.address(), null))
                || pairs.contains(Distinct.of(account, link.address(), link.kind()));
    }
}
