package dev.windlass.engine.wire;

import dev.windlass.engine.platform.Network;

/** A record that travels between nodes. It needs a field in the schema's {@code Envelope}. */
public interface Message {
    default Network.Lane lane() {
        return Network.Lane.CONTROL;
    }

    /** Tells whether it may be {@linkplain Network#sendLightly sent lightly}. Its sender must then repeat it if no answer comes. */
    default boolean isLight() {
        return false;
    }
}
