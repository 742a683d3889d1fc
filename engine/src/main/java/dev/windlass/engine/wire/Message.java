package dev.windlass.engine.wire;

import dev.windlass.engine.platform.Network;

/** A record that travels between nodes. It needs a field in the schema's {@code Envelope}. */
public interface Message {
    default Network.Lane lane() {
        return Network.Lane.CONTROL;
    }

    /**
     * Tells whether this message may be {@linkplain Network#sendLightly sent as a light frame}. Such a frame may be dropped, so the
     * sender must repeat it if no answer comes.
     */
    default boolean isLight() {
        return false;
    }
}
