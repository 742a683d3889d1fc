package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.near.Follow;
import dev.windlass.components.contraction.near.ShortestPath;
import dev.windlass.components.contraction.query.Hook.StoredLink;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.read.RingReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a path between two accounts when retractions have broken the usual one, which follows the hooks, the links that joined the ring.
 * It gathers links into a small graph until that joins the path's two ends:
 *
 * <ol>
 *   <li>It keeps the hooks' links that are left.
 *   <li>From each account of that path it follows the {@linkplain dev.windlass.components.contraction.heights heights} down. A removal has
 *       proved that all accounts next to a lost link, or to an account that left the ring, lead down to the same account, the anchor.
 *       So the ways down meet there at the latest.
 *   <li>They may not meet if their ring has since been absorbed, and another tree is still taking it over. Nor do they in a ring
 *       that is so deep that removals go by detours. It then searches the link store.
 * </ol>
 *
 * <p>An account's link down is only a hint, since the table also keeps the heights of outdated trees. So each such link that the path takes
 * is checked in the link store, and this class need not know which trees are current. All addresses here are those of accounts, and not of
 * the forest's nodes.
 */
final class PathMender implements AutoCloseable {
    /**
     * Looks up each account's next lower neighbour in its tree of heights. The answer has rows of (neighbour, account), and none for
     * an account without a height.
     */
    static final Query DOWNS = new Query("downs", Routing.BY_ADDRESS, PathMender::downs);

    /** Stands for the time of a link down that has not been checked in the store yet. No real link is so early. */
    private static final long UNCHECKED = Long.MIN_VALUE;

    /** The heap that one link takes, with its entries at both ends and those of a search through the graph. */
    private static final int BYTES_PER_LINK = 700;

    private static final ShortestPath.Reach REACH = new ShortestPath.Reach(
            ShortestPath.Reach.DEFAULT.accounts(), ShortestPath.Reach.DEFAULT.links(), RingReader.MAX_PATH_LINKS);

    private static final ShortestPath.Reach REACH_IN_GAP = new ShortestPath.Reach(10_000, 100_000, 1_000);

    /**
     * The most searches for a way round a removed link that one path may need. That many take a few thousand round
     * trips.
     */
    private static final int MOST_GAPS = 256;

    private final PublishedWindow window;
    private final long from;
    private final long to;

    /** The links gathered so far. It maps an account and a neighbour to one link between them. */
    private final Map<Long, Map<Long, StoredLink>> graph = new HashMap<>();

    /** The accounts of the original path, which followed the hooks, in order. */
    private final List<Long> passed = new ArrayList<>();

    private final Set<Long> descended = new HashSet<>();
    private long heldBytes;
    private boolean isTooFar;

    PathMender(PublishedWindow window, long from, long to) {
        this.window = window;
        this.from = from;
        this.to = to;
    }

    /**
     * Returns binding links that lead from one end to the other, or null if the search has found none within its limits.
     *
     * @param chain the links of the original path along the hooks, or an empty list if that was too long
     * @param left for each of those links, what {@linkplain PairLinks#leftOf remains} of it
     */
    @Nullable
    List<StoredLink> mend(List<StoredLink> chain, List<Optional<StoredLink>> left) {
        passed.add(from);
        chain.forEach(link -> passed.add(link.otherThan(passed.getLast())));
        if (chain.isEmpty()) {
            passed.add(to);
        }
        passed.forEach(this::neighboursOf);
        left.forEach(link -> link.ifPresent(this::put));
        account();

        List<StoredLink> path = checkedPath();
        Collection<Long> lowest = new LinkedHashSet<>(passed);
        for (int round = 0; path == null && !lowest.isEmpty() && round < RingReader.MAX_PATH_LINKS; round++) {
            int accounts = graph.size();
            int links = descend(lowest);
            // Look for a path only if more links than accounts were added. A link to a new account cannot have
            // connected the two ends.
            path = links > graph.size() - accounts ? checkedPath() : null;
        }
        return path == null ? search() : path;
    }

    /** Tells whether {@link #mend} has failed because it found that the two ends are further apart than the longest path that is shown. */
    boolean isTooFar() {
        return isTooFar;
    }

    @Override
    public void close() {
        window.release(heldBytes);
    }

    /**
     * Goes one link down the tree of heights from each account in {@code lowest}, and replaces them by the accounts reached for the
     * first time. Returns how many links that has added to the graph.
     */
    private int descend(Collection<Long> lowest) {
        descended.addAll(lowest);
        Map<Long, Long> downs = HookReads.askByAddress(window, DOWNS, lowest, (rows, row) -> rows.get(row, 0));
        List<Long> accounts = List.copyOf(lowest);
        lowest.clear();
        int added = 0;
        for (long account : accounts) {
            Long down = downs.get(account);
            if (down != null && !neighboursOf(account).containsKey(down)) {
                put(new StoredLink(account, down, UNCHECKED, ""));
                added++;
            }
            if (down != null && !descended.contains(down)) {
                lowest.add(down);
            }
        }
        account();
        return added;
    }

    /** Returns a path in the graph of which the store has confirmed every link, if there is any. */
    private @Nullable List<StoredLink> checkedPath() {
        while (true) {
            Map<Long, Long> towardsEnd = reachedFrom(to);
            if (!towardsEnd.containsKey(from)) {
                return null;
            }
            List<StoredLink> path = new ArrayList<>();
            for (long at = from; at != to; at = path.getLast().otherThan(at)) {
                path.add(Objects.requireNonNull(neighboursOf(at).get(towardsEnd.get(at))));
            }
            List<StoredLink> unchecked =
                    path.stream().filter(link -> link.time() == UNCHECKED).toList();
            if (unchecked.isEmpty()) {
                return path;
            }
            check(unchecked);
        }
    }

    /**
     * Searches the link store to bridge the gap in the original path: from its last account that is connected to the start, to the
     * next one that is connected to the end.
     */
    private @Nullable List<StoredLink> search() {
        check(graph.values().stream()
                .flatMap(links -> links.values().stream())
                .filter(link -> link.time() == UNCHECKED)
                .distinct()
                .toList());
        Set<Long> ofStart = reachedFrom(from).keySet();
        Set<Long> ofEnd = reachedFrom(to).keySet();
        long before =
                passed.reversed().stream().filter(ofStart::contains).findFirst().orElseThrow();
        long after = passed.subList(passed.lastIndexOf(before), passed.size()).stream()
                .filter(ofEnd::contains)
                .findFirst()
                .orElseThrow();
        ShortestPath.Result found = ShortestPath.between(window, before, after, Follow.BINDING, REACH);
        isTooFar = found.isTooFar() && before == from && after == to;
        if (!putSteps(found)) {
            return isTooFar ? null : searchGapByGap();
        }
        // There is none in a ring that release 0.7.0 has joined wrongly, until that is mended.
        return checkedPath();
    }

    /**
     * Mends the path by one search for each gap. In a ring like a grid the gaps may be far apart, but each has a short way round.
     * The account beyond a gap is skipped if it has left the ring.
     */
    private @Nullable List<StoredLink> searchGapByGap() {
        Set<Long> cutOff = new HashSet<>();
        for (int searches = 0; searches < MOST_GAPS; searches++) {
            Set<Long> ofStart = reachedFrom(from).keySet();
            if (ofStart.contains(to)) {
                return checkedPath();
            }
            long before = passed.reversed().stream()
                    .filter(ofStart::contains)
                    .findFirst()
                    .orElseThrow();
            long after = passed.subList(passed.lastIndexOf(before) + 1, passed.size()).stream()
                    .filter(account -> !cutOff.contains(account))
                    .findFirst()
                    .orElse(to);
            ShortestPath.Result found = ShortestPath.between(window, before, after, Follow.BINDING, REACH_IN_GAP);
            if (!putSteps(found) || (after == to && Boolean.FALSE.equals(found.connected()))) {
                return null;
            }
            if (Boolean.FALSE.equals(found.connected())) {
                cutOff.addAll(reachedFrom(after).keySet());
            }
        }
        return null;
    }

    /** Adds the links that a search has found to the graph. Returns false if the search gave up. */
    private boolean putSteps(ShortestPath.Result found) {
        if (found.steps() == null) {
            return false;
        }
        found.steps().forEach(step -> put(new StoredLink(step.from(), step.to(), step.time(), step.kind())));
        account();
        return true;
    }

    private void check(List<StoredLink> unchecked) {
        unchecked.forEach(this::remove);
        PairLinks.leftOf(window, unchecked).forEach(link -> link.ifPresent(this::put));
    }

    /**
     * Returns each account that is connected to {@code start} in the gathered graph, mapped to its next account on a shortest path
     * to {@code start}.
     */
    private Map<Long, Long> reachedFrom(long start) {
        Map<Long, Long> reached = new HashMap<>(Map.of(start, start));
        for (Deque<Long> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
            long account = open.removeFirst();
            for (long neighbour : neighboursOf(account).keySet()) {
                if (reached.putIfAbsent(neighbour, account) == null) {
                    open.addLast(neighbour);
                }
            }
        }
        return reached;
    }

    private Map<Long, StoredLink> neighboursOf(long account) {
        return graph.computeIfAbsent(account, _ -> new LinkedHashMap<>());
    }

    private void put(StoredLink link) {
        neighboursOf(link.src()).put(link.dst(), link);
        neighboursOf(link.dst()).put(link.src(), link);
    }

    private void remove(StoredLink link) {
        neighboursOf(link.src()).remove(link.dst());
        neighboursOf(link.dst()).remove(link.src());
    }

    /**
     * Reserves memory for the graph. Counting its accounts is enough, since each has at most one link down and two links of the
     * original path.
     */
    private void account() {
        long bytes = (long) BYTES_PER_LINK * graph.size();
        window.hold(bytes - heldBytes);
        heldBytes = bytes;
    }

    private static Rows downs(Rows request, PartitionView state) {

        Rows answer = new Rows(2);
        for (int row = 0; row < request.size(); row++) {
            long account = request.get(row, 0);
            HeightParts.downOf(state, Keys.addressIndex(account)).stream()
                    .filter(down -> down != account)
                    .forEach(down -> answer.add(down, account));
        }
        return answer;
    }
}
