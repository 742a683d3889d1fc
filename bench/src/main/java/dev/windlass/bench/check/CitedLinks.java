package dev.windlass.bench.check;

import static dev.windlass.traffic.Link.dst;
import static dev.windlass.traffic.Link.src;

import dev.windlass.bench.load.Plan;
import dev.windlass.client.Link;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The links that paths cite. Traffic is in order of time, and within a millisecond the oracle gets the cited links first. If each of those
 * joins two components, then one rule for ties explains all paths.
 */
final class CitedLinks {
    private final Plan plan;
    private final NavigableMap<Long, Set<Link>> byTimeMs = new TreeMap<>();
    private final Set<Link> sent = new HashSet<>();
    private final Set<Link> joined = new HashSet<>();

    CitedLinks(Plan plan, List<Claim> claims) {
        this.plan = plan;
        for (Claim claim : claims) {
            if (claim instanceof Claim.Path path) {
                path.links()
                        .forEach(link -> byTimeMs.computeIfAbsent(link.time(), _ -> new HashSet<>())
                                .add(link));
            }
        }
    }

    /** Adds the next window to the oracle. */
    void replay(Plan.Window window, Oracle oracle) {
        int done = 0;
        for (var cited :
                byTimeMs.subMap(plan.startMs(window), plan.endMs(window)).entrySet()) {
            int first = positionAt(window, cited.getKey());
            oracle.add(window.traffic(), done, first);
            done = first;
            for (int position = first; position < positionAt(window, cited.getKey() + 1); position++) {
                replayIfCited(window.traffic().link(position), cited.getValue(), oracle);
            }
        }
        oracle.add(window.traffic(), done, window.traffic().links());
    }

    /** Tells whether the windows so far hold a link. */
    boolean wasSent(Link link) {
        return sent.contains(link);
    }

    boolean hasJoined(Link link) {
        return joined.contains(link);
    }

    private void replayIfCited(long link, Set<Link> cited, Oracle oracle) {
        String src = plan.account(src(link));
        String dst = plan.account(dst(link));
        // Interfaces spell a missing kind differently, so one link may be cited in two forms.
        List<Link> forms = cited.stream()
                .filter(form -> form.src().equals(src) && form.dst().equals(dst))
                .toList();
        sent.addAll(forms);
        if (!forms.isEmpty() && oracle.add(link)) {
            joined.addAll(forms);
        }
    }

    /** Returns the position of a window's first link of that time or a later one. */
    private int positionAt(Plan.Window window, long timeMs) {
        return (int)
                Math.ceilDiv((timeMs - plan.startMs(window)) * window.traffic().links(), plan.windowMs());
    }
}
