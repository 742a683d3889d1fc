package dev.windlass.engine.wire;

import dev.windlass.engine.platform.Network;

/** A record that travels between nodes. It needs a field in the schema's {@code Envelope}. */
public interface Message {
    default Network.Lane lane() {
        return Network.Lane.CONTROL;
    }

    /** Tells whether it may be {@linkplain Network#sendLightly sent lightly}. Its loss must then be mended sooner than TCP would. */
    default boolean isLight() {
        return false;
    }

    /** Tells whether a light message repeats one that may have been lost, or answers such a repeat. */
    default boolean repeat() {
        return false;
    }
}
