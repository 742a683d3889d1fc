package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.read.RingReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * Finds a path in a tree that has {@link Bypasses}. Each bypassed link that it meets brings in the link that took its place, and the
 * hooks' path between that one's ends. What is left of all those holds the path.
 */
final class Detours {
    /** From (a partition's address, two nodes) to the rows of the archive that name any of those pairs, in their order. */
    static final Query BYPASSES = new Query("bypasses-of-pairs", Routing.BY_ADDRESS, Detours::bypasses);

    /** Ways round may overlap, so the search goes on well beyond the links that a path may have. */
    private static final int MAX_LINKS_ON_THE_WAY = 3 * RingReader.MAX_PATH_LINKS;

    private final PublishedWindow window;
    private final Map<Bypasses.Pair, Hook> tree = new HashMap<>();
    private final Set<Bypasses.Pair> asked = new HashSet<>();

    private Detours(PublishedWindow window) {
        this.window = window;
    }

    /** Returns the links from one node to another, or null if there are too many. */
    static @Nullable List<Hook> between(PublishedWindow window, PathSearch search, long from, long to) {
        Detours detours = new Detours(window);
        Set<Bypasses.Pair> searched = new HashSet<>();
        for (List<Bypasses.Pair> gaps = List.of(Bypasses.Pair.of(from, to)); !gaps.isEmpty(); ) {
            List<Hook> hooks = search.allBetween(gaps, MAX_LINKS_ON_THE_WAY);
            if (hooks.size() > MAX_LINKS_ON_THE_WAY) {
                return null;
            }
            gaps = detours.add(gaps, hooks).stream().filter(searched::add).toList();
            if (detours.tree.size() > MAX_LINKS_ON_THE_WAY) {
                return null;
            }
        }
        List<Hook> path = detours.path(from, to);
        return path.size() > RingReader.MAX_PATH_LINKS ? null : path;
    }

    /** Returns those of some hooks whose links have been bypassed. */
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

    /** Returns the pairs that have taken the place of any of these. */
    private List<Bypasses.Pair> add(List<Bypasses.Pair> gaps, List<Hook> hooks) {
        Set<Bypasses.Pair> pairs = new HashSet<>(gaps);
        hooks.forEach(hook -> pairs.add(hook.nodes()));
        pairs.removeAll(asked);
        asked.addAll(pairs);
        hooks.stream().filter(hook -> pairs.contains(hook.nodes())).forEach(hook -> tree.put(hook.nodes(), hook));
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

    private List<Hook> path(long from, long to) {
        Map<Long, List<Hook>> byNode = new HashMap<>();
        for (Hook hook : tree.values()) {
            Stream.of(hook.nearAccount(), hook.farAccount())
                    .forEach(node ->
                            byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(hook));
        }
        Map<Long, Hook> towardsEnd = new HashMap<>();
        for (Deque<Long> open = new ArrayDeque<>(List.of(to)); !open.isEmpty(); ) {
            long node = open.pop();
            for (Hook hook : byNode.getOrDefault(node, List.of())) {
                if (hook.otherThan(node) != to && towardsEnd.putIfAbsent(hook.otherThan(node), hook) == null) {
                    open.push(hook.otherThan(node));
                }
            }
        }
        List<Hook> path = new ArrayList<>();
        for (long node = from; node != to; node = path.getLast().otherThan(node)) {
            path.add(Objects.requireNonNull(
                    towardsEnd.get(node), "The bypasses do not join two accounts of one component"));
        }
        return path;
    }

    private static Rows bypasses(Rows request, PartitionView state) {
        Set<Bypasses.Pair> pairs = IntStream.range(0, request.size())
                .mapToObj(row -> Bypasses.Pair.in(request, row, 1))
                .collect(Collectors.toSet());
        ArchiveView archive = state.archive(Bypasses.ARCHIVE);
        Rows all = archive.read(0, archive.size());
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
