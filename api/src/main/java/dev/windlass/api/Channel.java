package dev.windlass.api;

import org.jspecify.annotations.Nullable;

/**
 * One kind of message. What is sent in a superstep arrives in the next, exactly once, in no particular order.
 *
 * <p>With a combiner, messages that agree in field 0 and in their bytes are folded together before they leave a node,
 * and again where they arrive. A partition then receives at most one of them.
 *
 * @param trailing whether the loop may end although messages were just sent here, and leave them to the {@link Finish}.
 *     That saves the superstep that would only have kept them.
 */
public record Channel(
        String name, int width, Routing routing, @Nullable Combiner combiner, boolean trailing) implements Declaration {
    public Channel(String name, int width, Routing routing, @Nullable Combiner combiner) {
        this(name, width, routing, combiner, false);
    }

    public static Channel byKey(String name, int width) {
        return new Channel(name, width, Routing.BY_KEY, null);
    }

    public static Channel byAddress(String name, int width) {
        return new Channel(name, width, Routing.BY_ADDRESS, null);
    }

    public Channel combinedBy(Combiner combiner) {
        return new Channel(name, width, routing, combiner, trailing);
    }

    public Channel asTrailing() {
        return new Channel(name, width, routing, combiner, true);
    }
}
