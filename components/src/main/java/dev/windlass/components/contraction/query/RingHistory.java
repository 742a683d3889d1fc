package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.common.Root;
import dev.windlass.components.contraction.query.Merges.Hook;
import dev.windlass.components.contraction.query.Parts.Part;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells which {@link Parts} joined a ring's root, and by which links. */
final class RingHistory {
    /** From one address to the window in which that account first appeared. */
    static final Query ARRIVAL = new Query("arrival", Routing.BY_ADDRESS, RingHistory::arrival);

    private static final Comparator<Merge> NEWEST_FIRST = Comparator.comparingLong(Merge::window)
            .thenComparingLong(merge -> merge.link().time())
            .reversed();

    private RingHistory() {}

    static History read(PublishedWindow window, Root root, int limit) {
        List<Part> parts = Parts.latest(window, root, limit + 1);
        List<Part> shown = parts.subList(0, Math.min(limit, parts.size()));
        List<Hook> hooks = new PathSearch(window, root.address())
                .exits(shown.stream().map(Part::address).toList());
        List<Link> links = Merges.links(window, hooks);
        List<Merge> merges = new ArrayList<>();
        for (Part part : shown) {
            merges.add(new Merge(part.window(), part.label(), part.size(), links.get(merges.size())));
        }
        merges.sort(NEWEST_FIRST);
        Rows request = new Rows(1);
        request.add(root.address());
        Long formed = root.size() == 1
                ? null
                : window.ask(ARRIVAL, request).getFirst().get(0, 0);
        return new History(root.label(), root.size(), formed, merges, parts.size() > limit, Hook.allCorrected(hooks));
    }

    private static Rows arrival(Rows request, PartitionView state) {
        BlockReader arrivals = new BlockReader(state.archive(Forest.ARRIVALS));
        int slot = Keys.addressIndex(request.get(0, 0));
        int later = arrivals.firstMatch(0, arrivals.size(), row -> arrivals.get(row, 1) > slot);
        Rows answer = new Rows(1);
        answer.add(arrivals.get(later - 1, 0));
        return answer;
    }
}
