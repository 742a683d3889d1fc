package dev.windlass.traffic;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A sequence of windows of links, and the ids of their accounts.
 *
 * {@snippet :
 * Traffic traffic = Workload.PAYMENTS.traffic(seed, 10, 2_400_000);
 * for (TrafficWindow window : traffic.windows()) {
 *     for (int i = 0; i < window.links(); i++) {
 *         long link = window.link(i);
 *         send(traffic.ids().id(Link.src(link)), traffic.ids().id(Link.dst(link)));
 *     }
 * }
 * }
 */
public record Traffic(Ids ids, List<TrafficWindow> windows) {
    /** Accounts to load before the first ordinary window, with one link each. */
    public record Preload(long accounts, int linksPerWindow) {
        public static final Preload NONE = new Preload(0, 1);
    }

    /** Returns the windows of the preload, followed by one for each shape. The seed is that of the ids. */
    public static Traffic of(Ids ids, Preload preload, List<Shape> shapes, int linksPerWindow) {
        if (linksPerWindow < 1 || preload.linksPerWindow() < 1) {
            throw new IllegalArgumentException("a window needs at least one link");
        }
        List<TrafficWindow> windows = new ArrayList<>();
        TrafficWindow last = new TrafficWindow(ids.seed(), 1 + Collections.frequency(shapes, Shape.BRIDGE));
        for (long left = preload.accounts(); left > 0; left -= last.links()) {
            last = new TrafficWindow(last, Shape.PRELOAD, (int) Math.min(left, preload.linksPerWindow()));
            windows.add(last);
        }
        for (Shape shape : shapes) {
            last = new TrafficWindow(last, shape, linksPerWindow);
            windows.add(last);
        }
        if (last.indexLimit() > Link.INDEX_LIMIT) {
            throw new IllegalArgumentException(
                    "this traffic needs " + last.indexLimit() + " accounts, and the limit is " + Link.INDEX_LIMIT);
        }
        return new Traffic(ids, List.copyOf(windows));
    }

    /** Returns a bound on the index of every account. */
    public long indexLimit() {
        return windows.isEmpty() ? 0 : windows.getLast().indexLimit();
    }
}
