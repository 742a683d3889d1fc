package dev.windlass.traffic;

import java.util.List;
import java.util.stream.IntStream;

/** The named kinds of traffic. */
public enum Workload {
    PAYMENTS(Shape.PAYMENTS, Ids.Order.SCATTERED),
    /** A new hub in every window. */
    HUB(Shape.HUB, Ids.Order.SCATTERED),
    /** Two giants grow apart, and are joined in the last window but one. */
    BRIDGE(Shape.BRIDGE, Ids.Order.SCATTERED),
    MERGE(Shape.MERGE, Ids.Order.SCATTERED),
    /** Payments, with a burst in the last window but one. */
    BURST(Shape.BURST, Ids.Order.SCATTERED),
    CHAIN_ASCENDING(Shape.CHAIN, Ids.Order.ASCENDING),
    CHAIN_DESCENDING(Shape.CHAIN, Ids.Order.DESCENDING),
    CHAIN_SHUFFLED(Shape.CHAIN, Ids.Order.SCATTERED);

    private final Shape shape;
    private final Ids.Order order;

    Workload(Shape shape, Ids.Order order) {
        this.shape = shape;
        this.order = order;
    }

    public Traffic traffic(long seed, int windows, int linksPerWindow) {
        return Traffic.of(ids(seed), Traffic.Preload.NONE, shapes(windows), linksPerWindow);
    }

    public Ids ids(long seed) {
        return new Ids(order, seed);
    }

    public List<Shape> shapes(int windows) {
        boolean happensOnce = shape == Shape.BRIDGE || shape == Shape.BURST;
        return IntStream.range(0, windows)
                .mapToObj(window -> happensOnce && window != Math.max(0, windows - 2) ? Shape.PAYMENTS : shape)
                .toList();
    }
}
