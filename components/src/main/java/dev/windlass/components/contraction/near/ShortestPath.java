package dev.windlass.components.contraction.near;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a path with the fewest links. It searches from both ends, and always takes the side with the smaller frontier one hop
 * further. The first account that both sides reach lies on a shortest path, provided that it is one of the two ends or is not
 * {@linkplain Follow busy}. A side that would reach too many accounts is <em>stuck</em>, and the other goes on alone, so a path can
 * end at a hub.
 */
public final class ShortestPath {
    /**
     * At first only this many neighbours of the path's start or end are read. If it has more, the search from the other end may
     * reach it more cheaply.
     */
    private static final int CHEAP_END_DEGREE = 1_000;

    /**
     * How many accounts that both sides have reached are checked at once for having too many neighbours to lie on the
     * path. Usually the first has not.
     */
    private static final int MEETINGS_AT_ONCE = 256;

    private final PublishedWindow window;
    private final HeldHeap heap;
    private final Follow follow;
    private final Reach reach;
    private final NeighbourReads reads;
    private long linksRead;

    /**
     * The search gives up once each side would reach more than {@code accounts} accounts, or after reading {@code links} links, or
     * after {@code hops} hops.
     */
    public record Reach(int accounts, long links, int hops) {
        /**
         * A link may be read four times, by both sides from both its accounts, so the default gives up only after a million
         * different links.
         */
        public static final Reach DEFAULT = new Reach(100_000, 4_000_000, 1_000);
    }

    /** The outcome of a search. The first two fields are null if it gave up. The steps are in order, and empty if the accounts are not connected.
     *
     * @param isTooFar whether it gave up because no path has as few hops as the {@link Reach} allows
     */
    public record Result(
            @Nullable Boolean connected, @Nullable List<Step> steps, boolean isTooFar) {
        private static final Result UNKNOWN = new Result(null, null, /* isTooFar= */ false);
        private static final Result TOO_FAR = new Result(null, null, /* isTooFar= */ true);
        private static final Result APART = new Result(false, List.of(), /* isTooFar= */ false);

        private static Result of(List<Step> steps) {
            return new Result(true, steps, /* isTooFar= */ false);
        }
    }

    /**
     * A {@link Result} with ids in place of addresses. {@code unseen} has the path's ends that do not exist in the window, and
     * {@code unbound} its links that do not bind.
     */
    public record Path(
            @Nullable Boolean connected, @Nullable List<Link> links, List<AccountId> unseen, Set<Link> unbound) {}

    private static final class Side {
        final Reached reached;
        boolean startsAtHub;
        boolean isStuck;
        long heldBytes;

        Side(long start) {
            reached = new Reached(start);
        }

        /** Estimates the work of this side's next hop, as the number of accounts that it would visit. */
        long cost() {
            if (isStuck) {
                return Long.MAX_VALUE;
            }
            return startsAtHub && reached.distance() == 0 ? CHEAP_END_DEGREE : reached.size() - reached.frontier();
        }

        /** Returns the steps from this side's start to an account that it has reached. */
        List<Step> stepsTo(long address) {
            List<Step> steps = new ArrayList<>();
            for (int account = reached.find(address); account != 0; account = reached.parent(account)) {
                steps.add(reached.stepTo(account));
            }
            return steps.reversed();
        }
    }

    private ShortestPath(PublishedWindow window, HeldHeap heap, Follow follow, Reach reach) {
        this.window = window;
        this.heap = heap;
        this.follow = follow;
        this.reach = reach;
        this.reads = new NeighbourReads(window, heap, follow, NeighbourQuery.IDS_AND_KINDS);
        reads.reportPassedLinksTo((_, links) -> linksRead += links);
    }

    public static Result between(PublishedWindow window, long from, long to, Follow follow) {
        return between(window, from, to, follow, Reach.DEFAULT);
    }

    /** Finds a shortest path between two accounts that exist, given by their addresses. */
    public static Result between(PublishedWindow window, long from, long to, Follow follow, Reach reach) {
        try (HeldHeap heap = new HeldHeap(window)) {
            return new ShortestPath(window, heap, follow, reach).search(from, to);
        }
    }

    /** Finds a shortest path between two ids, which need not exist. Throws {@link MissingLinksException} if the cluster lacks old links. */
    public static Path between(PublishedWindow window, AccountId from, AccountId to, Follow follow, Reach reach) {
        try (HeldHeap heap = new HeldHeap(window)) {
            return new ShortestPath(window, heap, follow, reach).search(from, to);
        }
    }

    private Path search(AccountId from, AccountId to) {
        Visit start = Visit.of(0, window.window(), from, Visit.NO_LINKS);
        Visit end = Visit.of(1, window.window(), to, Visit.NO_LINKS);
        reads.read(List.of(start, end));
        if (start.address == Visit.UNSEEN || end.address == Visit.UNSEEN) {
            List<AccountId> unseen = Stream.of(start, end)
                    .filter(visit -> visit.address == Visit.UNSEEN)
                    .map(ShortestPath::idOf)
                    .distinct()
                    .toList();
            return new Path(false, List.of(), unseen, Set.of());
        }
        Result found = search(start.address, end.address);
        return found.steps == null
                ? new Path(null, null, List.of(), Set.of())
                : spellOut(Objects.requireNonNull(found.connected), start, found.steps);
    }

    private Path spellOut(boolean connected, Visit start, List<Step> steps) {
        List<Link> links = new ArrayList<>();
        Set<Link> unbound = new HashSet<>();
        Visit from = start;
        for (Visit to : visit(steps.stream().mapToLong(Step::to).toArray(), Visit.NO_LINKS)) {
            Step step = steps.get(to.number);
            links.add(new Link(idOf(from), idOf(to), step.time(), step.kind()));
            if (!reads.binds(step, from.fullSince, to.fullSince)) {
                unbound.add(links.getLast());
            }
            from = to;
        }
        return new Path(connected, links, List.of(), unbound);
    }

    private Result search(long from, long to) {
        if (from == to) {
            return Result.of(List.of());
        }
        Side first = new Side(from);
        Side second = new Side(to);
        while (first.reached.distance() + second.reached.distance() < reach.hops) {
            Side side = first.cost() <= second.cost() ? first : second;
            Side other = side.equals(first) ? second : first;
            if (side.isStuck || linksRead > reach.links) {
                return Result.UNKNOWN;
            }
            OptionalLong meeting = hop(side, other);
            if (meeting.isPresent()) {
                List<Step> steps = new ArrayList<>(first.stepsTo(meeting.getAsLong()));
                second.stepsTo(meeting.getAsLong()).reversed().forEach(step -> steps.add(step.reversed()));
                return Result.of(steps);
            }
            if (side.cost() == 0 && linksRead <= reach.links) {
                return Result.APART;
            }
        }
        return Result.TOO_FAR;
    }

    /** Takes a side one hop further if it can, and returns an account at which the two sides meet. */
    private OptionalLong hop(Side side, Side other) {
        Reached reached = side.reached;
        boolean isFirstTry = reached.distance() == 0 && !side.startsAtHub && CHEAP_END_DEGREE < reach.accounts;
        boolean isWhole = offerNeighbours(side, other, isFirstTry);
        if (linksRead > reach.links) {
            return OptionalLong.empty();
        }
        if (!isWhole) {
            reached.keepCandidates(candidate -> other.reached.find(reached.candidateAddress(candidate)) >= 0);
        }
        if (follow.onlyBinding()) {
            keepAdmitted(reached);
        }
        OptionalLong meeting = meetingAmongCandidates(reached, other.reached);
        if (isWhole || meeting.isPresent()) {
            reached.advance(Integer.MAX_VALUE);
        } else {
            reached.keepLeastCandidates(0);
            side.startsAtHub |= isFirstTry;
            side.isStuck = !isFirstTry;
        }
        account(side);
        return meeting;
    }

    /**
     * Reads the links of a side's frontier, and offers the neighbours as candidates. Returns false if some were left
     * out as too many. Even then, the neighbours that the other side has reached are offered, except those of a hub
     * whose links were not read.
     */
    private boolean offerNeighbours(Side side, Side other, boolean isFirstTry) {
        Reached reached = side.reached;
        int busyPast = reached.distance() == 0 ? Follow.ANY_DEGREE : follow.maxDegree();
        int readUpTo = Math.min(busyPast, isFirstTry ? CHEAP_END_DEGREE : reach.accounts);
        List<Visit> visits = IntStream.range(reached.frontier(), reached.size())
                .mapToObj(account -> Visit.of(account, window.window(), reached.address(account), readUpTo))
                .toList();
        reads.read(visits, _ -> linksRead <= reach.links, visit -> {
            linksRead += visit.linksRead();
            for (Visit.Neighbour neighbour : visit.neighbours) {
                if (!isCrowded(reached) || other.reached.find(neighbour.address()) != KeyedRows.ABSENT) {
                    reached.offer(visit.number, neighbour);
                }
            }
            account(side);
        });
        return !isCrowded(reached) && (readUpTo == busyPast || visits.stream().noneMatch(visit -> visit.isBusy));
    }

    private boolean isCrowded(Reached reached) {
        return reached.size() + reached.candidates() > reach.accounts;
    }

    /**
     * Drops the candidates that were already full at the time of the link to them, which only their own owners know. That link is
     * the earliest, so no other to the candidate binds either.
     */
    private void keepAdmitted(Reached reached) {
        List<Visit> visits = visit(
                IntStream.range(0, reached.candidates())
                        .mapToLong(reached::candidateAddress)
                        .toArray(),
                Visit.NO_LINKS);
        reached.keepCandidates(
                candidate -> Binding.admitsBy(visits.get(candidate).fullSince, reached.candidateTime(candidate)));
    }

    /**
     * Returns a candidate that is on the other side's frontier and is not busy, if there is one. Accounts that the other side
     * reached earlier are ignored: they must be busy, or the sides would have met already.
     */
    private OptionalLong meetingAmongCandidates(Reached reached, Reached other) {
        long[] shared = IntStream.range(0, reached.candidates())
                .map(candidate -> other.find(reached.candidateAddress(candidate)))
                .filter(account -> account >= other.frontier())
                .sorted()
                .mapToLong(other::address)
                .toArray();
        if (shared.length > 0 && (other.distance() == 0 || follow.maxDegree() == Follow.ANY_DEGREE)) {
            return OptionalLong.of(shared[0]);
        }
        for (int from = 0; from < shared.length; from += MEETINGS_AT_ONCE) {
            long[] tried = Arrays.copyOfRange(shared, from, Math.min(shared.length, from + MEETINGS_AT_ONCE));
            for (Visit visit : visit(tried, follow.maxDegree())) {
                if (!visit.isBusy && linksRead <= reach.links) {
                    return OptionalLong.of(visit.address);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** Visits some accounts. If {@code maxDegree} asks for links, visits may be left unfinished once the search has read too many. */
    private List<Visit> visit(long[] addresses, int maxDegree) {
        List<Visit> visits = IntStream.range(0, addresses.length)
                .mapToObj(i -> Visit.of(i, window.window(), addresses[i], maxDegree))
                .toList();
        reads.read(visits, _ -> maxDegree == Visit.NO_LINKS || linksRead <= reach.links, _ -> {});
        return visits;
    }

    private void account(Side side) {
        heap.add(side.reached.heapBytes() - side.heldBytes);
        side.heldBytes = side.reached.heapBytes();
    }

    private static AccountId idOf(Visit visit) {
        return Objects.requireNonNull(visit.id);
    }
}
