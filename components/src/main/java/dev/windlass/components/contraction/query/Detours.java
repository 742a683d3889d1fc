package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.query.PathSearch.Crossing;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.read.RingReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a path in a spanning tree that has {@link Bypasses}, links that took the place of removed ones. For each
 * removed link on the path it fetches the replacement, and the {@linkplain Ways path along the hooks} between that
 * link's accounts. The unbroken stretches of those paths show which replacements are connected, and so which ones the
 * path takes.
 */
final class Detours {
    /**
     * Finds the bypasses that name any of some pairs, as their removed or their new link. A request's row has a
     * partition's address and two nodes, and the answer has rows of {@link Bypasses#ARCHIVE}, in order. A request with
     * a fourth field gets the new pairs of all bypasses instead.
     */
    static final Query BYPASSES = new Query("bypasses-of-pairs", Routing.BY_ADDRESS, Detours::bypasses);

    /**
     * A path along the hooks that has more links than this is followed further only while the ring's bypasses could
     * still shorten it enough.
     */
    private static final int LINKS_WORTH_A_TRY = 3 * RingReader.MAX_PATH_LINKS;

    private static final int BYTES_PER_BYPASS = 400;

    private final PublishedWindow window;
    private final PathSearch search;

    /** The replacement links that are part of the spanning tree now, by their pairs of nodes. */
    private final Map<Bypasses.Pair, Hook> tree = new HashMap<>();

    private final Set<Bypasses.Pair> asked = new HashSet<>();

    /**
     * The parent pointers of a union-find structure, whose sets are the nodes that are still connected by hooks alone.
     */
    private final Map<Long, Long> joined = new HashMap<>();

    private Detours(PublishedWindow window, PathSearch search) {
        this.window = window;
        this.search = search;
    }

    /** Returns the links from one node to another, or null if there are too many. */
    static @Nullable List<Hook> between(PublishedWindow window, PathSearch search, long root, long from, long to) {
        Detours detours = new Detours(window, search);
        List<Bypasses.Pair> gaps = List.of(Bypasses.Pair.of(from, to));
        Ways ways = new Ways(window, search, gaps);
        if (detours.staysTooLong(ways, root)) {
            return null;
        }
        for (Set<Bypasses.Pair> searched = new HashSet<>(gaps);
                !gaps.isEmpty();
                ways = new Ways(window, search, gaps)) {
            gaps = detours.add(gaps, ways.bypassed(detours::join)).stream()
                    .filter(searched::add)
                    .toList();
            window.hold((long) BYTES_PER_BYPASS * gaps.size());
        }
        return search.between(from, detours.bypassesBetween(from, to), to);
    }

    /** Returns those of some hooks whose links have been removed and replaced by a bypass. */
    static Set<Hook> bypassedAmong(PublishedWindow window, List<Hook> hooks) {
        Rows rows = ask(
                window,
                hooks.stream()
                        .filter(hook -> hook.standing() != Hook.Standing.AS_JOINED)
                        .map(Hook::nodes)
                        .toList());
        Set<Bypasses.Pair> pairs = IntStream.range(0, rows.size())
                .mapToObj(row -> Bypasses.Pair.in(rows, row, 0))
                .collect(Collectors.toSet());
        return hooks.stream().filter(hook -> pairs.contains(hook.nodes())).collect(Collectors.toSet());
    }

    private static Rows ask(PublishedWindow window, Collection<Bypasses.Pair> pairs) {
        Rows request = new Rows(3, pairs.size());
        pairs.forEach(pair -> request.add(request.isEmpty() ? pair.low() : request.get(0, 0), pair.low(), pair.high()));
        return request.isEmpty() ? request : window.ask(BYPASSES, request).getFirst();
    }

    /**
     * Tells whether the path is sure to be too long even with the bypasses. A link of {@code way} can be avoided only
     * if it also lies between the two ends of a bypass, which bounds the links that they can save.
     */
    private boolean staysTooLong(Ways way, long root) {
        if (!way.exceed(LINKS_WORTH_A_TRY)) {
            return false;
        }
        Ways saved = new Ways(window, search, bypassesUnder(root));
        for (long links = LINKS_WORTH_A_TRY; way.exceed(links); links += RingReader.MAX_PATH_LINKS) {
            if (!saved.exceed(links - RingReader.MAX_PATH_LINKS)) {
                return true;
            }
        }
        return false;
    }

    private List<Bypasses.Pair> bypassesUnder(long root) {
        Rows request = new Rows(4);
        request.add(root);
        Rows all = window.ask(BYPASSES, request).getFirst();
        long[] tops = new long[2 * all.size()];
        Arrays.setAll(tops, end -> all.get(end / 2, end % 2));
        HookScan.climb(window, tops, root, _ -> Integer.MAX_VALUE);
        return IntStream.range(0, all.size())
                .filter(row -> tops[2 * row] == root && tops[2 * row + 1] == root)
                .mapToObj(row -> Bypasses.Pair.in(all, row, 0))
                .toList();
    }

    /**
     * Fetches the bypasses that concern the given pairs, and returns the pairs of the links that have replaced any of
     * them.
     */
    private List<Bypasses.Pair> add(List<Bypasses.Pair> gaps, Set<Bypasses.Pair> bypassed) {
        Set<Bypasses.Pair> pairs = new HashSet<>(gaps);
        pairs.addAll(bypassed);
        pairs.removeAll(asked);
        asked.addAll(pairs);
        List<Bypasses.Pair> further = new ArrayList<>();
        Rows rows = ask(window, pairs);
        for (int row = 0; row < rows.size(); row++) {
            Bypasses.Pair added = Bypasses.Pair.in(rows, row, Bypasses.NEW_PAIR);
            if (pairs.contains(Bypasses.Pair.in(rows, row, 0))) {
                tree.remove(Bypasses.Pair.in(rows, row, 0));
                further.add(added);
            }
            if (pairs.contains(added)) {
                tree.put(
                        added,
                        Hook.ofBypass(new Hook.StoredLink(
                                added.low(),
                                added.high(),
                                rows.get(row, Bypasses.TIME),
                                new String(rows.copyBytes(row), StandardCharsets.UTF_8))));
            }
        }
        return further;
    }

    private void join(Bypasses.Pair stretch) {
        long low = sideOf(stretch.low());
        long high = sideOf(stretch.high());
        if (low != high) {
            joined.put(low, high);
        }
    }

    private long sideOf(long node) {
        long at = node;
        for (Long next = joined.get(at); next != null; next = joined.get(at)) {
            long further = joined.getOrDefault(next, next);
            joined.put(at, further);
            at = further;
        }
        return at;
    }

    private List<Crossing> bypassesBetween(long from, long to) {
        Map<Long, List<Crossing>> bySideAfter = tree.values().stream()
                .flatMap(hook -> Stream.of(hook.nearAccount(), hook.farAccount())
                        .map(node -> new Crossing(node, hook, hook.otherThan(node))))
                .collect(Collectors.groupingBy(crossing -> sideOf(crossing.after())));
        Map<Long, Crossing> towardsEnd = new HashMap<>();
        long end = sideOf(to);
        for (Deque<Long> open = new ArrayDeque<>(List.of(end)); !open.isEmpty(); ) {
            for (Crossing crossing : bySideAfter.getOrDefault(open.pop(), List.of())) {
                long side = sideOf(crossing.before());
                if (side != end && towardsEnd.putIfAbsent(side, crossing) == null) {
                    open.push(side);
                }
            }
        }
        List<Crossing> path = new ArrayList<>();
        for (long side = sideOf(from); side != end; side = sideOf(path.getLast().after())) {
            path.add(Objects.requireNonNull(
                    towardsEnd.get(side), "The bypasses do not join two accounts of one component"));
        }
        return path;
    }

    private static Rows bypasses(Rows request, PartitionView state) {
        Set<Bypasses.Pair> pairs = IntStream.range(0, request.size())
                .mapToObj(row -> Bypasses.Pair.in(request, row, 1))
                .collect(Collectors.toSet());
        ArchiveView archive = state.archive(Bypasses.ARCHIVE);
        Rows all = archive.read(0, archive.size());
        if (request.width() > 3) {
            Rows added = new Rows(2, all.size());
            IntStream.range(0, all.size())
                    .forEach(row -> added.add(all.get(row, Bypasses.NEW_PAIR), all.get(row, Bypasses.NEW_PAIR + 1)));
            return added;
        }
        Rows answer = new Rows(all.width());
        for (int row = 0; row < all.size(); row++) {
            if (pairs.contains(Bypasses.Pair.in(all, row, 0))
                    || pairs.contains(Bypasses.Pair.in(all, row, Bypasses.NEW_PAIR))) {
                answer.addCopy(all, row);
            }
        }
        return answer;
    }
}
