package dev.windlass.api;

import org.jspecify.annotations.Nullable;

/**
 * One kind of message. What is sent in a superstep arrives in the next, exactly once, in no particular order.
 *
 * <p>With a combiner, messages that agree in field 0 and in their bytes are folded together before they leave a node,
 * and again where they arrive. A partition then receives at most one of them.
 */
public record Channel(
        String name, int width, Routing routing, @Nullable Combiner combiner) implements Declaration {
    public static Channel byKey(String name, int width) {
        return new Channel(name, width, Routing.BY_KEY, null);
    }

    public static Channel byAddress(String name, int width) {
        return new Channel(name, width, Routing.BY_ADDRESS, null);
    }

    public Channel combinedBy(Combiner combiner) {
        return new Channel(name, width, routing, combiner);
    }
}
