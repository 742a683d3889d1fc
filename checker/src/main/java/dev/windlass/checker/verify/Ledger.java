package dev.windlass.checker.verify;

import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Links;
import dev.windlass.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/** The accepted links of each window. It holds batches, not links, and expands them when a window is replayed. */
final class Ledger {
    interface LinkConsumer {
        void accept(int src, int dst, long timeMs, String kind);
    }

    /** A batch's timely links stay in the batch. Its few strays are copied, or it would be expanded for each of them. */
    private record Timely(Batch batch, BitSet accepted) {}

    private record Stray(int src, int dst, long timeMs, String kind) {}

    private record Window(List<Timely> timely, List<Stray> strays) {}

    private final Traffic traffic;
    private final NavigableMap<Long, Window> windows = new TreeMap<>();
    private long firstDoubtfulWindow = Long.MAX_VALUE;

    Ledger(Traffic traffic) {
        this.traffic = traffic;
    }

    void add(Batch batch, Links links, BitSet accepted) {
        var timely = new TreeMap<Long, BitSet>();
        accepted.stream().forEach(i -> {
            long timeMs = links.timeMs()[i];
            if (Traffic.isTimely(batch, timeMs)) {
                timely.computeIfAbsent(traffic.window(timeMs), _ -> new BitSet())
                        .set(i);
            } else {
                var stray = new Stray(links.src()[i], links.dst()[i], timeMs, links.kind()[i]);
                window(traffic.window(timeMs)).strays().add(stray);
            }
        });
        timely.forEach((window, indexes) -> window(window).timely().add(new Timely(batch, indexes)));
    }

    /** Notes that a link without a verdict may be in the window, so that nothing from there on can be judged. */
    void doubt(long window) {
        firstDoubtfulWindow = Math.min(firstDoubtfulWindow, window);
    }

    long firstDoubtfulWindow() {
        return firstDoubtfulWindow;
    }

    NavigableSet<Long> windows() {
        return windows.navigableKeySet();
    }

    void replay(long window, LinkConsumer consumer) {
        Window content = windows.get(window);
        if (content == null) {
            return;
        }
        for (Timely part : content.timely()) {
            Links links = traffic.links(part.batch());
            part.accepted().stream()
                    .forEach(i -> consumer.accept(links.src()[i], links.dst()[i], links.timeMs()[i], links.kind()[i]));
        }
        content.strays().forEach(link -> consumer.accept(link.src(), link.dst(), link.timeMs(), link.kind()));
    }

    private Window window(long window) {
        return windows.computeIfAbsent(window, _ -> new Window(new ArrayList<>(), new ArrayList<>()));
    }
}
