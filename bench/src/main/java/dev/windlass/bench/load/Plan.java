package dev.windlass.bench.load;

import dev.windlass.traffic.Shape;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.TrafficWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Traffic with its place in time: everything that senders and checkers must agree on. */
public record Plan(Traffic traffic, Spelling spelling, long windowMs, List<Window> preload, List<Window> measured) {
    /** A window of traffic, under the number that the cluster knows it by. */
    public record Window(long number, TrafficWindow traffic) {}

    /** Places the preload from window 0 on, and the other windows after it, but not before {@code startMs}. */
    public static Plan of(Traffic traffic, Spelling spelling, long windowMs, long startMs) {
        List<Window> preload = new ArrayList<>();
        List<Window> measured = new ArrayList<>();
        for (TrafficWindow window : traffic.windows()) {
            if (window.shape() == Shape.PRELOAD) {
                preload.add(new Window(preload.size(), window));
            } else {
                long first = Math.max(preload.size(), Math.ceilDiv(startMs, windowMs));
                measured.add(new Window(first + measured.size(), window));
            }
        }
        return new Plan(traffic, spelling, windowMs, List.copyOf(preload), List.copyOf(measured));
    }

    public List<Window> windows() {
        return Stream.concat(preload.stream(), measured.stream()).toList();
    }

    /** Returns the windows that a cluster still keeps after the run. Going live leaves the preload decades behind. */
    public List<Window> kept() {
        return measured.isEmpty() || measured.getFirst().number() == preload.size() ? windows() : measured;
    }

    public long startMs(Window window) {
        return window.number() * windowMs;
    }

    public long endMs(Window window) {
        return startMs(window) + windowMs;
    }

    /** Returns the time of the link at a position. A window's links are spread evenly over it. */
    public long timeMs(Window window, int position) {
        return startMs(window) + position * windowMs / window.traffic().links();
    }

    /** Returns the id of the account with this index, as the cluster knows it. */
    public String account(long index) {
        return spelling.spell(traffic.ids().id(index));
    }
}
