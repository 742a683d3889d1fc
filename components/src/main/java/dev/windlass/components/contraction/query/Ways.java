package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.query.PathSearch.Gap;
import dev.windlass.components.contraction.store.Bypasses;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Follows the paths along the hooks between some pairs of nodes, a few thousand links at a time. It keeps only the
 * hooks that {@link Bypasses} have replaced, so a path of any length fits the heap.
 */
final class Ways {
    private static final int GAPS_AT_ONCE = 512;
    private static final int LINKS_AT_ONCE = 4_096;

    private final PublishedWindow window;
    private final PathSearch search;
    private final List<Gap> starts;
    private long links;

    Ways(PublishedWindow window, PathSearch search, List<Bypasses.Pair> ends) {
        this.window = window;
        this.search = search;
        starts = ends.stream().map(pair -> new Gap(pair.low(), pair.high())).toList();
    }

    /** Follows the paths just far enough to tell whether they have more than {@code limit} links together. */
    boolean exceed(long limit) {
        while (links <= limit) {
            List<Gap> open = gaps().stream()
                    .filter(gap -> gap.from != gap.to)
                    .limit(GAPS_AT_ONCE)
                    .toList();
            if (open.isEmpty()) {
                return false;
            }
            long before = gaps().size();
            search.makeRoom();
            var _ = search.split(open, LINKS_AT_ONCE);
            links += gaps().size() - before;
            keepOnlyBypassed();
        }
        return true;
    }

    /**
     * Follows the paths to their ends, and returns their links that bypasses have replaced. {@code stretches} gets the
     * two ends of each unbroken stretch between those.
     */
    Set<Bypasses.Pair> bypassed(Consumer<Bypasses.Pair> stretches) {
        var _ = exceed(Long.MAX_VALUE);
        Set<Bypasses.Pair> bypassed = new HashSet<>();
        for (Gap start : starts) {
            long from = start.from;
            for (Gap gap = start; gap != null; gap = gap.next) {
                stretches.accept(Bypasses.Pair.of(from, gap.to));
                if (gap.exit != null) {
                    bypassed.add(gap.exit.nodes());
                    from = gap.exit.otherThan(gap.to);
                }
            }
        }
        return bypassed;
    }

    private void keepOnlyBypassed() {
        List<Gap> all = gaps();
        Set<Hook> bypassed = Detours.bypassedAmong(
                window, all.stream().flatMap(gap -> Stream.ofNullable(gap.exit)).toList());
        for (Gap gap : all.reversed()) {
            if (!bypassed.contains(gap.exit)) {
                gap.exit = null;
            }
            Gap next = gap.next;
            if (next != null && next.next != null && next.exit == null && next.from == next.to) {
                gap.next = next.next;
            }
        }
    }

    private List<Gap> gaps() {
        List<Gap> all = new ArrayList<>();
        for (Gap start : starts) {
            for (Gap gap = start; gap != null; gap = gap.next) {
                all.add(gap);
            }
        }
        return all;
    }
}
