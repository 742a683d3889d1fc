package dev.windlass.engine.wire;

import dev.windlass.engine.platform.Network;

/** A record that travels between nodes. It is known by its simple class name. */
public interface Message {
    default Network.Lane lane() {
        return Network.Lane.CONTROL;
    }
}
