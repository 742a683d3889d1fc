package dev.windlass.components.contraction.near;

import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A breadth-first search from one account. In each step it is given a {@link Visit} of every account on its <em>frontier</em>, the
 * furthest that it has reached. The last frontier is visited only for its ids and tags.
 */
final class Outward {
    /**
     * A search stops after reading this many links. Each link may be read from both its accounts, so that is at least a million
     * different ones.
     */
    private static final long MAX_LINKS_READ = 2_000_000;

    private static final int EMPTY_BYTES = 200;
    private static final int BYTES_PER_ID = 60 + AccountId.MAX_BYTES;
    private static final int BYTES_PER_LISTED = 120;
    private static final int BYTES_PER_TAG = 80;

    final NearSearch.Start start;
    private final NearSearch.Bounds bounds;
    private final boolean listsAccounts;

    /** The accounts reached so far. It is null until the starting account has been found, and stays null if that does not exist. */
    private @Nullable Reached reached;

    // What the visits have found out about each account, indexed by its number in "reached".
    private long[] tags = new long[1];
    private @Nullable AccountId[] ids = new AccountId[1];
    private long[] fullSince = new long[1];
    private final BitSet busy = new BitSet(0);

    private long linksRead;
    private boolean isComplete = true;
    private boolean hasEnded;

    Outward(NearSearch.Start start, NearSearch.Bounds bounds, boolean listsAccounts) {
        this.start = start;
        this.bounds = bounds;
        this.listsAccounts = listsAccounts;
    }

    boolean hasBegun() {
        return reached != null || hasEnded;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Tells whether the search will go another hop, and so needs the neighbours of its furthest accounts. */
    boolean goesOn() {
        return isComplete && (reached == null ? 0 : reached.distance()) < bounds.hops();
    }

    /** Tells whether the search has just exceeded {@link #MAX_LINKS_READ}, so that it has no use for this step's remaining visits. */
    boolean hasReadTooMuch() {
        return isComplete && linksRead > MAX_LINKS_READ;
    }

    /** Returns the number of the first account that this step has to visit. The others follow up to {@link #frontierEnd}. */
    int frontier() {
        return hasEnded ? 0 : reached().frontier();
    }

    int frontierEnd() {
        return hasEnded ? 0 : reached().size();
    }

    long address(int account) {
        return reached().address(account);
    }

    long heapBytes() {
        return EMPTY_BYTES
                + (reached == null ? 0 : reached.heapBytes())
                + (long) tags.length * (Long.BYTES + (listsAccounts ? BYTES_PER_ID + Long.BYTES : 0));
    }

    void take(int account, Visit visit) {
        if (visit.address == Visit.UNSEEN) {
            return;
        }
        describe(account, visit);
        if (goesOn()) {
            busy.set(account, visit.isBusy);
            linksRead += visit.linksRead();
            reached().offerAll(account, visit.neighbours);
            // Trim the candidates to save heap, but keep one more than the limit allows, to show that the result is
            // incomplete.
            if (reached().candidates() > 2 * (room() + 1)) {
                reached().keepLeastCandidates(room() + 1);
            }
        }
    }

    /**
     * Counts skipped links of other kinds towards {@link #MAX_LINKS_READ}. The visit may be abandoned before it completes, so this
     * also records the account now.
     */
    void notePassed(int account, Visit visit, long links) {
        describe(account, visit);
        linksRead += goesOn() ? links : 0;
    }

    private void describe(int account, Visit visit) {
        if (reached == null) {
            reached = new Reached(visit.address);
        }
        tags[account] = visit.tags;
        if (listsAccounts) {
            ids[account] = visit.id;
            fullSince[account] = visit.fullSince;
        }
    }

    /**
     * Ends a hop, and decides whether the search has ended. {@code needsLastVisit} says whether the furthest accounts must still be
     * visited for ids or tags.
     */
    void endStep(boolean needsLastVisit) {
        if (hasEnded || reached == null || !goesOn()) {
            hasEnded = true;
            return;
        }
        if (hasReadTooMuch()) {
            // Which of this step's visits have arrived depends on timing. Discard them all, so that the same search
            // always gives the same answer.
            isComplete = false;
            reached.keepLeastCandidates(0);
            busy.clear(reached.frontier(), reached.size());
        } else {
            isComplete = reached.candidates() <= room();
            reached.advance(room());
            tags = Arrays.copyOf(tags, reached.size());
            ids = listsAccounts ? Arrays.copyOf(ids, reached.size()) : ids;
            fullSince = listsAccounts ? Arrays.copyOf(fullSince, reached.size()) : fullSince;
        }
        hasEnded = reached.frontier() == reached.size() || !(goesOn() || needsLastVisit);
    }

    /** Returns about how much heap the result of this search takes. */
    long resultBytes() {
        if (reached == null) {
            return 0;
        }
        long used = 0;
        long carried = 0;
        for (long own : tags) {
            used |= own;
            carried += Long.bitCount(own);
        }
        return EMPTY_BYTES
                + Long.bitCount(used) * (BYTES_PER_TAG + Integer.BYTES * (reached.distance() + 1L))
                + (listsAccounts
                        ? (long) reached.size() * (BYTES_PER_ID + BYTES_PER_LISTED) + Long.BYTES * carried
                        : 0);
    }

    Surroundings result(NeighbourReads reads) {
        if (reached == null) {
            return Surroundings.UNSEEN;
        }
        int[] hops = new int[reached.size()];
        long used = tags[0];
        for (int account = 1; account < hops.length; account++) {
            hops[account] = hops[reached.parent(account)] + 1;
            used |= tags[account];
        }
        Map<String, int[]> counts = used == 0 ? Map.of() : new LinkedHashMap<>();
        for (Map.Entry<String, Integer> tag : reads.tagNumbers().entrySet()) {
            if (TagBook.has(used, tag.getValue())) {
                counts.put(tag.getKey(), countByDistance(tag.getValue(), hops));
            }
        }
        return new Surroundings(reached.size(), isComplete, counts, listsAccounts ? list(hops, reads) : List.of());
    }

    private int[] countByDistance(int tag, int[] hops) {
        int[] counts = new int[hops[hops.length - 1] + 1];
        for (int account = 0; account < hops.length; account++) {
            counts[hops[account]] += TagBook.has(tags[account], tag) ? 1 : 0;
        }
        return counts;
    }

    private List<Surroundings.Account> list(int[] hops, NeighbourReads reads) {
        List<Surroundings.Account> accounts = new ArrayList<>(hops.length);
        for (int account = 0; account < hops.length; account++) {
            long own = tags[account];
            List<String> names = own == 0
                    ? List.of()
                    : reads.tagNumbers().entrySet().stream()
                            .filter(tag -> TagBook.has(own, tag.getValue()))
                            .map(Map.Entry::getKey)
                            .toList();
            accounts.add(new Surroundings.Account(
                    id(account),
                    hops[account],
                    busy.get(account),
                    names,
                    account == 0 ? null : via(account),
                    account == 0 || binds(account, reads)));
        }
        accounts.sort(Comparator.comparingInt(Surroundings.Account::hops).thenComparing(Surroundings.Account::id));
        return accounts;
    }

    private Link via(int account) {
        Step step = reached().stepTo(account);
        return new Link(id(reached().parent(account)), id(account), step.time(), step.kind());
    }

    private boolean binds(int account, NeighbourReads reads) {
        return reads.binds(reached().stepTo(account), fullSince[reached().parent(account)], fullSince[account]);
    }

    private AccountId id(int account) {
        return Objects.requireNonNull(ids[account]);
    }

    private int room() {
        return bounds.limit() - reached().size();
    }

    private Reached reached() {
        return Objects.requireNonNull(reached);
    }
}
