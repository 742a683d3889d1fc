package dev.windlass.components.contraction.near;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.near.RetractionPreview.Piece;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Finds the pieces into which rings would fall without some links. Each account of such a link starts a <em>group</em>. All groups
 * grow over the remaining links that bind, a hop at a time, and groups that meet are merged. A group whose accounts have all been
 * visited is a piece.
 *
 * <p>Every piece contains an account of a removed link. So once a ring has only one unfinished group, that group must hold all the
 * ring's other accounts. It need not be searched further, unless the ring's label is in another piece. That is how a huge ring that
 * loses a small piece is listed cheaply.
 */
public final class PieceSearch {
    /** The most accounts or links that are asked about in one read. */
    private static final int SLICE = 8_192;

    /** The heap for one account that the search has reached: its row, its id and its group. */
    private static final int BYTES_PER_ACCOUNT = 180;

    private static final int BYTES_PER_RING = 100;

    // The fields of a row of "rings", whose key is the ring's label.

    /** How many accounts the ring would have left after the retraction. */
    private static final int LEFT = 1;

    /** 1 if the ring's label is one of the accounts that would be retracted. */
    private static final int LOSES_LABEL = 2;

    /** 1 if the search's limit left no room for some of the ring's accounts that lose a link, so that they have started no group. */
    private static final int HAS_OTHER_ENDS = 3;

    /** The field of {@link #accounts} with the time from which the account is full. Field 0 is its address. */
    private static final int FULL_SINCE = 1;

    private final PublishedWindow window;
    private final ComponentsReader reader;
    private final HeldHeap heap;
    private final Bounds bounds;
    private final BiPredicate<Long, Visit.Neighbour> isRemoved;

    /**
     * Streams the accounts' links. It cannot be used meanwhile, so {@link #descriptions} fetches the ids of the neighbours that turn
     * up.
     */
    private final NeighbourReads links;

    private final NeighbourReads descriptions;

    private final KeyedRows rings = new KeyedRows(HAS_OTHER_ENDS + 1);
    private final KeyedRows accounts = new KeyedRows(FULL_SINCE + 1);

    /** For each row of {@link #accounts}, the group that reached the account first. */
    private final List<Group> groups = new ArrayList<>();

    private final List<Group> startedByEnds = new ArrayList<>();
    private final KeyedRows newEnds = new KeyedRows(1);

    /** The links that have been read but not followed yet. A row has an account's number, its neighbour's address, and the link's time. */
    private final Rows newLinks = new Rows(3);

    private long accountsLeft;
    private long groupLimit;

    /**
     * The limits of a search. If the rings would have at most {@code wholeAccounts} accounts left, they are searched
     * completely. Otherwise the groups that grow from the removed links' accounts share that number, but each may have
     * {@code smallPiece} accounts, up to three times {@code wholeAccounts} in all.
     */
    public record Bounds(int wholeAccounts, int smallPiece) {
        /** The default limits. With 100 removed links, each of their accounts can still find a piece of 1,000 accounts. */
        public static final Bounds DEFAULT = new Bounds(100_000, 1_000);
    }

    private static final class Group {
        final int ring;
        Group leader = this;
        AccountId least;
        int size;

        /** How many of the group's accounts have not had all their links followed. The group is a complete piece at 0. */
        int unvisited;

        /**
         * Whether this is its ring's only unfinished group, and holds the ring's label. It then has all the ring's other accounts,
         * and is not searched further.
         */
        boolean isRemainder;

        Group(int ring, AccountId first) {
            this.ring = ring;
            this.least = first;
        }

        /** Returns the group into which this one has been merged, or this one itself. */
        Group current() {
            while (!leader.equals(leader.leader)) {
                leader = leader.leader;
            }
            return leader;
        }

        void take(AccountId account) {
            least = account.compareTo(least) < 0 ? account : least;
            size++;
            unvisited++;
        }

        void join(Group other) {
            if (size < other.size) {
                other.join(this);
            } else if (!equals(other)) {
                other.leader = this;
                least = other.least.compareTo(least) < 0 ? other.least : least;
                size += other.size;
                unvisited += other.unvisited;
            }
        }
    }

    PieceSearch(
            PublishedWindow window,
            ComponentsReader reader,
            HeldHeap heap,
            Bounds bounds,
            BiPredicate<Long, Visit.Neighbour> isRemoved) {
        this.window = window;
        this.reader = reader;
        this.heap = heap;
        this.bounds = bounds;
        this.isRemoved = isRemoved;
        this.links = new NeighbourReads(window, heap, Follow.BINDING, NeighbourQuery.IDS_AND_KINDS);
        this.descriptions = new NeighbourReads(window, heap, Follow.BINDING, NeighbourQuery.IDS_AND_KINDS);
    }

    /** Subtracts the accounts that would be retracted from their rings. Each address must be given only once. */
    void removeAccounts(long[] addresses) {
        for (int from = 0; from < addresses.length; from += SLICE) {
            List<Visit> visits =
                    describe(Arrays.copyOfRange(addresses, from, Math.min(addresses.length, from + SLICE)));
            int[] found = ringsOf(visits);
            for (Visit visit : visits) {
                int ring = found[visit.number];
                rings.set(ring, LEFT, rings.get(ring, LEFT) - 1);
                accountsLeft--;
                if (labelOf(ring).equals(visit.id)) {
                    rings.set(ring, LOSES_LABEL, 1);
                }
            }
        }
    }

    /** Adds an account that would lose a link but is not itself retracted, as the start of a group. Repeats are ignored. */
    void addEnd(long address) {
        if (accounts.find(address) == KeyedRows.ABSENT && newEnds.insert(address) == SLICE) {
            startGroups();
        }
    }

    /** Returns how many accounts would remain in all rings that the retraction touches. */
    long accountsLeft() {
        return accountsLeft;
    }

    /** Runs the search, and returns the pieces that it has found, the largest first. */
    List<Piece> run() {
        startGroups();
        groupLimit = accountsLeft <= bounds.wholeAccounts
                ? Long.MAX_VALUE
                : Math.max(bounds.smallPiece, bounds.wholeAccounts / Math.max(1, startedByEnds.size()));
        for (int from = 0, to = accounts.size(); from < to; from = to, to = accounts.size()) {
            var _ = piecesSoFar();
            for (int slice = from; slice < to; slice += SLICE) {
                visit(slice, Math.min(to, slice + SLICE));
            }
        }
        List<Piece> pieces = piecesSoFar();
        pieces.sort(Comparator.<Piece>comparingLong(piece -> -piece.size()).thenComparing(Piece::label));
        return pieces;
    }

    private void startGroups() {
        List<Visit> visits = describe(addressesIn(newEnds));
        newEnds.clear();
        int[] found = ringsOf(visits);
        for (Visit visit : visits) {
            if (accounts.size() < bounds.wholeAccounts) {
                startedByEnds.add(new Group(found[visit.number], idOf(visit)));
                add(visit, startedByEnds.getLast());
            } else {
                rings.set(found[visit.number], HAS_OTHER_ENDS, 1);
            }
        }
    }

    /** Returns the pieces that are known so far, and sets {@link Group#isRemainder} on the groups that need no further search. */
    private List<Piece> piecesSoFar() {
        startedByEnds.removeIf(group -> !group.equals(group.leader));
        Map<Integer, List<Group>> byRing = new HashMap<>();
        startedByEnds.forEach(group ->
                byRing.computeIfAbsent(group.ring, _ -> new ArrayList<>(1)).add(group));
        List<Piece> pieces = new ArrayList<>();
        byRing.forEach((ring, own) -> {
            AccountId label = labelOf(ring);
            boolean hasLabel = rings.get(ring, LOSES_LABEL) == 0;
            long left = rings.get(ring, LEFT);
            List<Group> open = new ArrayList<>();
            for (Group group : own) {
                if (group.unvisited > 0) {
                    open.add(group);
                } else {
                    pieces.add(new Piece(group.least, group.size));
                    hasLabel &= !group.least.equals(label);
                    left -= group.size;
                }
            }
            if (open.size() == 1 && hasLabel && rings.get(ring, HAS_OTHER_ENDS) == 0) {
                open.getFirst().isRemainder = true;
                pieces.add(new Piece(label, left));
            }
        });
        return pieces;
    }

    private void visit(int from, int to) {
        List<Visit> visits = IntStream.range(from, to)
                .filter(this::mayGrow)
                .mapToObj(account -> Visit.of(account, window.window(), accounts.get(account, 0), Visit.EVERY_LINK))
                .toList();
        links.stream(
                visits, visit -> mayGrow(visit.number), this::noteLink, visit -> groupOf(visit.number).unvisited--);
        followNewLinks();
    }

    private boolean mayGrow(int account) {
        Group group = groupOf(account);
        return !group.isRemainder && group.size <= groupLimit && accounts.size() <= 3L * bounds.wholeAccounts;
    }

    private void noteLink(Visit visit, Visit.Neighbour link) {
        if (!isRemoved.test(visit.address, link) && newLinks.add(visit.number, link.address(), link.time()) == SLICE) {
            followNewLinks();
        }
    }

    /**
     * Follows the links that have been read, adding new neighbours to groups and merging groups that meet. A link binds only if
     * neither account was full, so it first asks the new neighbours' owners.
     */
    private void followNewLinks() {
        KeyedRows strangers = new KeyedRows(1);
        for (int link = 0; link < newLinks.size(); link++) {
            if (accounts.find(newLinks.get(link, 1)) == KeyedRows.ABSENT) {
                strangers.insert(newLinks.get(link, 1));
            }
        }
        List<Visit> described = describe(addressesIn(strangers));
        for (int link = 0; link < newLinks.size(); link++) {
            int account = (int) newLinks.get(link, 0);
            int other = accounts.find(newLinks.get(link, 1));
            long time = newLinks.get(link, 2);
            if (other != KeyedRows.ABSENT) {
                if (Binding.admitsBy(accounts.get(other, FULL_SINCE), time)) {
                    groupOf(account).join(groupOf(other));
                }
                continue;
            }
            Visit stranger = described.get(strangers.find(newLinks.get(link, 1)));
            if (Binding.admitsBy(stranger.fullSince, time)) {
                if (mayGrow(account)) {
                    add(stranger, groupOf(account));
                } else {
                    // The group may not grow any more. Count the neighbour as unvisited for good, so that the group is
                    // never taken for a complete piece.
                    groupOf(account).unvisited++;
                }
            }
        }
        newLinks.clear();
    }

    private void add(Visit visit, Group group) {
        heap.add(BYTES_PER_ACCOUNT);
        accounts.set(accounts.insert(visit.address), FULL_SINCE, visit.fullSince);
        groups.add(group);
        group.take(idOf(visit));
    }

    private Group groupOf(int account) {
        return groups.get(account).current();
    }

    private List<Visit> describe(long[] addresses) {
        List<Visit> visits = IntStream.range(0, addresses.length)
                .mapToObj(i -> Visit.of(i, window.window(), addresses[i], Visit.NO_LINKS))
                .toList();
        descriptions.read(visits);
        return visits;
    }

    /** Returns each visited account's row in {@link #rings}, and adds rows for the rings that are new. */
    private int[] ringsOf(List<Visit> visits) {
        int[] found = new int[visits.size()];
        if (visits.isEmpty()) {
            return found;
        }
        AccountIds ids = new AccountIds(visits.size());
        visits.forEach(visit -> ids.add(idOf(visit)));
        Labels labels = reader.lookup(ids);
        RowView keys = labels.labels().rows();
        for (int i = 0; i < found.length; i++) {
            int known = rings.size();
            found[i] = rings.insert(keys.get(i, 0), keys.bytes(), keys.bytesOffset(i), keys.bytesLength(i));
            if (found[i] == known) {
                heap.add(BYTES_PER_RING + keys.bytesLength(i));
                rings.set(known, LEFT, labels.sizes()[i]);
                accountsLeft += labels.sizes()[i];
            }
        }
        return found;
    }

    private AccountId labelOf(int ring) {
        return AccountId.read(rings, ring, 0);
    }

    private static long[] addressesIn(KeyedRows rows) {
        return IntStream.range(0, rows.size())
                .mapToLong(row -> rows.get(row, 0))
                .toArray();
    }

    private static AccountId idOf(Visit visit) {
        return Objects.requireNonNull(visit.id);
    }
}
